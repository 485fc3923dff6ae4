# What the scripts that run under scripts/guest share. Their first argument is the repository.
set -euo pipefail
repository=$1
java=(java "@$repository/cli/target/node/options" -Djava.io.tmpdir=/run)
# No step takes a minute on an idle machine, but this one may be far from idle.
patience_seconds=600

say() {
  echo "[$(cut -d' ' -f1 /proc/uptime) s] $*"
}

# await WHAT COMMAND...: repeats a command until it succeeds.
await() {
  local what=$1 deadline=$((SECONDS + patience_seconds))
  shift
  until "$@"; do
    ((SECONDS < deadline)) || { say "FAILED: waited in vain until $what" && exit 1; }
    sleep 2
  done
  say "$what"
}

declare -A pid port
enter=()

# start_node NAME API_PORT ROLE ARGUMENT...: runs a node as ./harbor would, behind the command in $enter.
start_node() {
  local name=$1
  port[$name]=$2
  shift 2
  "${enter[@]}" "${java[@]}" -jar "$repository/cli/target/harbor.jar" "$@" \
    --data "/run/$name" --api-port "${port[$name]}" &>>"$name.log" &
  pid[$name]=$!
}

# has_logged NAME TEXT [TIMES]
has_logged() {
  (($(grep -c "$2" "$1.log") >= ${3:-1}))
}

# call NAME METHOD PATH [BODY]: the client API.
call() {
  nsenter -n -t "${pid[$1]}" curl -sf -X "$2" -H "Authorization: Bearer $(<"/run/$1/keys/password")" \
    -d "${4:-}" "http://127.0.0.1:${port[$1]}/_matrix/client/v3/$3"
}

join() {
  call "$1" POST "join/$room" '{}' >/dev/null
}

# post NAME TEXT: the text is also the transaction's id, so it can be repeated.
post() {
  call "$1" PUT "rooms/$room/send/m.room.message/$2" "{\"msgtype\": \"m.text\", \"body\": \"$2\"}" >/dev/null
}

# shows NAME COUNT: leaves the node's messages, in order, in NAME.texts.
shows() {
  call "$1" GET "rooms/$room/messages?dir=f&limit=100" | grep -o '"body":"[^"]*"' | cut -d'"' -f4 >"$1.texts" &&
    (($(wc -l <"$1.texts") == $2))
}

start_bus() {
  modprobe hci_vhci
  mkdir -p /run/dbus /run/bluetooth-state
  dbus-daemon --fork --config-file="$repository/cli/src/test/guest/bus.conf"
  printf '[Policy]\nAutoEnable=true\n' >/run/bluetooth.conf
  export DBUS_SYSTEM_BUS_ADDRESS=unix:path=/run/dbus/system_bus_socket
}

start_controllers() {
  python3 -I "$repository/cli/src/test/guest/controllers.py" "$1" &>controllers.log &
}

start_bluetoothd() {
  STATE_DIRECTORY=/run/bluetooth-state "$GUEST_ROOT/usr/libexec/bluetooth/bluetoothd" -n -f /run/bluetooth.conf &>>bluetoothd.log &
  pid[bluetoothd]=$!
}
