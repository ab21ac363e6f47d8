# Installs the systemd unit by the manual, and operates it.
TIMEOUT_SECONDS=90
. deploy/test/common.sh

# Two more nodes run in a network namespace, so that the unit's node must advertise an address that they can reach.
OTHER_PORTS=(7402 7403)

print_diagnostics() { journalctl --no-pager -u listcast -n 20; }
get_property() { systemctl show listcast --value -p "$1"; }
has_property() { [[ $(get_property "$1") == "$2" ]]; }

is_cluster_available() {
  listcast status --json | jq -en 'input | .address == "10.0.0.1:7400" and
    (.cluster | .unavailable_shard_count == 0 and ([.controllers[] | select(.is_voter)] | length) == 3)'
}

send_messages() { seq 100 | listcast send room --lines >/dev/null; }

assert_messages_delivered() {
  timeout 60 listcast listen --json --count 100 | jq -r 'select(.type == "message").payload | @base64d' | diff - <(seq 100)
}

assert_stop_within_limit() {
  timeout 10 systemctl stop listcast
  has_property Result success
}

reload_secrets() {
  systemctl reload listcast
  for port in "${OTHER_PORTS[@]}"; do ip netns exec others listcast secret reload --data-dir "/var/lib/node-$port"; done
}

check_installation() {
  ip netns add others
  ip link add veth0 type veth peer name veth1 netns others
  ip -n others address add 10.0.0.2/24 dev veth1
  ip -n others link set lo up
  ip -n others link set veth1 up
  ip address add 10.0.0.1/24 dev veth0
  ip link set veth0 up

  sed -i 's/^seed = .*/seed = ["10.0.0.1:7400", "10.0.0.2:7402"]/' deploy/listcast.toml
  eval "$(get_code_block deployment.md 'Installing a node' | sed '/on the others/d; s/^listcast status/wait_until &/')"
  systemd-analyze verify listcast.service

  for port in "${OTHER_PORTS[@]}"; do
    systemd-run --quiet --unit "node-$port" ip netns exec others listcast node --data-dir "/var/lib/node-$port" \
      --secret-file /etc/listcast/secret --listen "10.0.0.2:$port" --seed 10.0.0.1:7400 --host "host-$port"
  done
  wait_until is_cluster_available
  listcast group create room --member self
  send_messages
  assert_messages_delivered
}

check_secret_rotation() {
  openssl rand -hex 32 | install -o listcast -m 600 /dev/stdin /etc/listcast/secret.accepted
  reload_secrets
  (cd /etc/listcast && mv secret old && mv secret.accepted secret && mv old secret.accepted)
  reload_secrets
  rm /etc/listcast/secret.accepted
  reload_secrets
  send_messages
  assert_messages_delivered
}

check_restart_after_signals() {
  local restart_count=0
  for signal in KILL HUP; do
    send_messages
    kill -s "$signal" "$(get_property MainPID)"
    wait_until has_property NRestarts $((++restart_count))
    wait_until is_cluster_available
    assert_messages_delivered
  done
}

check_stop() {
  assert_stop_within_limit
  systemctl start listcast
  wait_until is_cluster_available
}

check_late_network() {
  send_messages
  ip address flush dev veth0
  assert_stop_within_limit
  systemctl reset-failed listcast
  systemctl start --no-block listcast
  # More restarts than a start limit would allow.
  for restart_count in {1..11}; do wait_until has_property NRestarts "$restart_count"; done
  ip address add 10.0.0.1/24 dev veth0
  wait_until is_cluster_available
  assert_messages_delivered
}

check_drain() {
  listcast peer drain
  wait_until has_property ActiveState inactive
  sleep 5
  has_property ActiveState inactive
}

check_invalid_configuration() {
  echo 'unknown = 1' >>"$LISTCAST_CONFIG"
  if systemctl start listcast; then echo "an invalid configuration did not fail the start" && return 1; fi
  sleep 30
  sed -i '$d' "$LISTCAST_CONFIG"
  wait_until is_cluster_available
}

check_journal() {
  journalctl -u listcast -o cat >journal.txt
  grep -q 'key "unknown": unknown key' journal.txt
  jq -rR 'fromjson? | .message' journal.txt >messages.txt
  [[ $(grep -c '^reloaded the cluster secret$' messages.txt) == 3 ]]
}

check_other_data_directory() {
  send_messages
  assert_stop_within_limit
  mv /var/lib/listcast /srv/
  sed -i 's|^data-dir = .*|data-dir = "/srv/listcast"|; s|^seed = .*|seed = ["absent.invalid:7400"]|' "$LISTCAST_CONFIG"
  systemctl start listcast
  wait_until is_cluster_available
  assert_messages_delivered
}

run_checks installation secret_rotation restart_after_signals stop late_network drain invalid_configuration journal \
  other_data_directory
