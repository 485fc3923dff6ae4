# A gateway and three phones with no link but Bluetooth, and a home server behind the gateway.
#   bluetooth.sh REPOSITORY ROOM
. "$(dirname "$0")/common.sh"
room=$2
phones=(ana ben cy)

start_phone() {
  start_node "${phones[$1]}" $((8010 + $1)) phone --badge "v/badges/u$(($1 + 3)).badge" --no-lan --bluetooth "hci$(($1 + 1))"
}

set_bus_policy() {
  echo "<busconfig><policy context='mandatory'>$1</policy></busconfig>" >/run/dbus/more.conf
  dbus-send --system --print-reply --dest=org.freedesktop.DBus / org.freedesktop.DBus.ReloadConfig >/dev/null
}

has_noticed() {
  grep harbor.bluetooth "$1.log" | tail -1 | grep -q 'bluetoothd is not running'
}

all_show() {
  for name in gateway "${phones[@]}" home; do await "$name shows $1 messages" shows "$name" "$1"; done
}

start_bus
start_node home 8008 home --badge v/badges/u1.badge --import v/venue.events --no-lan --listen 127.0.0.1:8448
start_node gateway 8009 gateway --badge v/badges/u2.badge --no-lan --bluetooth hci0 --home 127.0.0.1:8448
await "the gateway runs without an adapter" has_logged gateway 'has no adapter hci0'
start_controllers 4
await "the gateway runs without the daemon" has_logged gateway 'bluetoothd is not running'
set_bus_policy '<deny send_destination="org.bluez"/>'
start_bluetoothd
await "the gateway runs without permission" has_logged gateway 'may not use bluetoothd'
set_bus_policy ''

for i in 0 1 2; do start_phone $i; done
for name in home gateway "${phones[@]}"; do
  await "$name is up" has_logged "$name" 'log in as'
  await "$name has joined" join "$name"
done
for name in "${phones[@]}"; do await "$name has posted" post "$name" "$name-first"; done
all_show 3

say "killing bluetoothd"
kill -KILL "${pid[bluetoothd]}"
for name in gateway "${phones[@]}"; do await "$name has noticed" has_noticed "$name"; done
await "ana has posted" post ana ana-without-daemon
await "the home server has posted" post home home-without-daemon
start_bluetoothd
all_show 5

say "killing ben"
kill -KILL "${pid[ben]}"
await "cy has posted" post cy cy-without-ben
start_phone 1
await "ben is up again" has_logged ben 'log in as' 2
await "ben has posted" post ben ben-after-restart
all_show 7
