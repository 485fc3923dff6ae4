# A guest Wi-Fi that isolates its clients and passes no multicast or broadcast. The gateway is
# behind the access point, at 192.0.2.1. Two phones are given their badges and nothing else.
#   wifi.sh REPOSITORY ROOM
. "$(dirname "$0")/common.sh"
room=$2

give_radio() {
  ip netns add "$1"
  iw phy "phy$2" set netns name "$1"
}

associate() {
  local name=$1 number=$2
  ip -n "$name" link set lo up
  ip -n "$name" address add "192.0.2.1$number/24" broadcast + dev "wlan$number"
  ip netns exec "$name" wpa_supplicant -i "wlan$number" -c /run/station.conf &>"$name-wifi.log" &
}

pings() {
  ip netns exec "$1" busybox ping -q -c 3 -W 2 "$2" &>/dev/null
}

modprobe mac80211_hwsim radios=3
# First, since a radio that moves while hostapd reads the list of radios can spoil that list.
give_radio ana 1
give_radio ben 2
printf 'interface=wlan0\nssid=venue\nhw_mode=g\nchannel=1\nap_isolate=1\n' >/run/hostapd.conf
printf 'network={\nssid="venue"\nkey_mgmt=NONE\nscan_freq=2412\n}\n' >/run/station.conf
hostapd /run/hostapd.conf &>hostapd.log &
ip address add 192.0.2.1/24 broadcast + dev wlan0
nft -f - <<'END'
table ip venue {
  chain in { type filter hook input priority 0; ip daddr { 224.0.0.0/4, 192.0.2.255 } counter drop; }
  chain out { type filter hook postrouting priority 0; ip daddr { 224.0.0.0/4, 192.0.2.255 } counter drop; }
}
END
associate ana 1
associate ben 2

start_node gateway 8008 gateway --badge f/setup/gateway-hall/badge --import f/venue.events
for name in ana ben; do
  enter=(nsenter "--net=/run/netns/$name")
  start_node "$name" 8008 phone --badge "$name.badge"
done

for name in ana ben; do await "$name reaches the gateway" pings "$name" 192.0.2.1; done
if pings ana 192.0.2.12; then say "FAILED: the clients are not isolated" && exit 1; fi
for name in ana ben; do
  await "$name is up" has_logged "$name" 'log in as'
  await "$name has joined" join "$name"
  await "$name has posted" post "$name" "from-$name"
done
for name in ana ben; do await "$name shows both messages" shows "$name" 2; done
nft list ruleset >filter.txt
