#!/bin/bash
# One machine's share of the reference fleet's whole run. The load grows with the number of nodes: 500 machines give
# 150,000 nodes, 3 million groups and a full load of 500,000 sends/s.
set -euo pipefail
if (($# < 6)); then
  cat >&2 <<'USAGE'
usage: fleet.sh LISTCAST HOST,HOST,... MACHINE_INDEX SECRET_FILE DATA_DIRECTORY OUTPUT_DIRECTORY [OPTION...]

The options go to `listcast bench fleet run`. These variables must be the same on every machine:
  NODES=300             nodes per machine
  FULL_RATE             sends/s at full load [10 for every 3 nodes]
  WARM_UP_SECONDS=180, HALF_SECONDS=60, FULL_SECONDS=120, LOSS_SECONDS=40, RAMP_SECONDS=8
  RAMP="125 150 200"    percentages of the full load, for RAMP_SECONDS each
  NODE_EXECUTABLE       runs the nodes [LISTCAST]; testing/sim's padded_node pads the directory
  NICENESS=10           of the nodes
  PORT=7000             port of a HOST without one; the nodes use the next 2 * NODES, and an absent member 2 more
USAGE
  exit 2
fi
listcast=$1 machine_index=$3 secret_file=$4 data_directory=$5 output_directory=$6
IFS=, read -ra hosts <<<"$2"
shift 6
: "${NODES:=300}" "${WARM_UP_SECONDS:=180}" "${HALF_SECONDS:=60}" "${FULL_SECONDS:=120}" "${LOSS_SECONDS:=40}"
peer_count=$((NODES * ${#hosts[@]}))
: "${FULL_RATE:=$((peer_count * 10 / 3))}" "${RAMP=125 150 200}" "${RAMP_SECONDS:=8}" "${PORT:=7000}"
large_group_size=$((peer_count * 4 / 15)) burst_seconds=10 baseline_seconds=15 phases=()

# add_phase NAME SECONDS LOAD_PERCENT [,KEY=VALUE...]
add_phase() {
  phases+=(--phase "name=$1,duration=$2s,rate=$((FULL_RATE * $3 / 100)),max-group-rate=500,large-group-rate=10${4:-}")
}

# add_everything NAME SECONDS LOAD_PERCENT: a baseline, then churn with a join burst in the middle, then an audit.
add_everything() {
  local side_seconds=$((($2 - burst_seconds) / 2))
  add_phase "$1-base" "$baseline_seconds" "$3"
  add_phase "$1" "$side_seconds" "$3" ,churn=2%
  add_phase "$1" "$burst_seconds" "$3" ",churn=2%,joins=$((peer_count / 3))"
  add_phase "$1" "$side_seconds" "$3" ,churn=2%,audit=15s
}

add_phase warm-up $((WARM_UP_SECONDS - baseline_seconds)) 50
add_everything half "$HALF_SECONDS" 50
add_phase resume 3 100
add_everything full "$FULL_SECONDS" 100
# The operator destroys some machines during this phase.
add_phase loss "$LOSS_SECONDS" 100 ,churn=2%,audit=20s
for percent in $RAMP; do add_phase "ramp-$percent" "$RAMP_SECONDS" "$percent"; done

mkdir -p "$data_directory" "$output_directory"
# The applications are one process against hundreds, so they need precedence to keep their schedule. So does the
# cluster's first node, which admits all others.
cat >"$data_directory/node.sh" <<SCRIPT
#!/bin/sh
case "$machine_index \$3" in "0 "*/node-0) niceness=0 ;; *) niceness=${NICENESS:-10} ;; esac
exec nice -n \$niceness $(printf %q "${NODE_EXECUTABLE:-$listcast}") "\$@"
SCRIPT
chmod +x "$data_directory/node.sh"
machines=$(for host in "${hosts[@]}"; do [[ $host == *:* ]] && echo "$host" || echo "$host:$PORT"; done | paste -sd,)

exec "$listcast" bench fleet run --machines "$machines" --machine-index "$machine_index" --secret-file "$secret_file" \
  --dir "$data_directory/nodes" --output "$output_directory/result.bin" --executable "$data_directory/node.sh" \
  --nodes "$NODES" --groups $((peer_count * 20)) --large-groups "$large_group_size,$large_group_size,$large_group_size" \
  --create-concurrency 64 --latency-limit 250ms --exchange-timeout 10s --settle-timeout 20s --setup-timeout 10m \
  --driver-threads $(((NODES + 149) / 150)) --driver-poll-interval 1ms --sampling-window 3s --drain-timeout 90s \
  "${phases[@]}" "$@"
