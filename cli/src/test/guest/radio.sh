# Runs RadioProbe over two controllers.
#   radio.sh REPOSITORY
. "$(dirname "$0")/common.sh"

is_powered() {
  dbus-send --system --print-reply --dest=org.bluez "/org/bluez/$1" org.freedesktop.DBus.Properties.Get \
    string:org.bluez.Adapter1 string:Powered 2>&1 | grep -q true
}

start_bus
start_controllers 2
start_bluetoothd
for adapter in hci0 hci1; do await "$adapter is on" is_powered $adapter; done
timeout $patience_seconds "${java[@]}" -cp "$repository/cli/target/harbor.jar:$repository/cli/target/test-classes" \
  harbor.cli.bluez.RadioProbe "$repository/docs/bluetooth-vectors.json" >probe.log
