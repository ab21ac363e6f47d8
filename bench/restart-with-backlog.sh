#!/bin/bash
# Measures a node's restart with a backlog, and the files and memory around it, on three local nodes.
# Usage: restart-with-backlog.sh LISTCAST_EXECUTABLE PARENT_DIRECTORY MEGABYTES
set -euo pipefail
listcast=$1 directory=$(mktemp -d -p "$2") group_count=8
message_count=$(($3 * 250 / group_count))
process_ids=()
trap 'kill -9 "${process_ids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT

run_on_node() { "$listcast" "${@:2}" --data-dir "$directory/$1" --timeout 120s; }
get_status() { run_on_node "$1" status --json 2>/dev/null | jq -r "[.. | .$2? | values][0]"; }

start_node() {
    "$listcast" node --data-dir "$directory/$1" --secret-file "$directory/secret" --host "host-$1" \
        --listen 127.0.0.1:0 "${@:2}" 2>>"$directory/$1.log" &
    process_ids[$1]=$!
    until [ "$(get_status "$1" is_ready)" = true ]; do sleep 0.02; done
}

wait_until_replicated() {
    until [ "$(get_status 0 under_replicated_shard_count)" = 0 ]; do sleep 0.02; done
}

print_usage() {
    echo "$1: $(du -s --si "$directory/2/shards" | cut -f1) of files, $(grep VmHWM "/proc/${process_ids[2]}/status" | xargs)"
}

"$listcast" init --data-dir "$directory/0" --secret-file "$directory/secret" --replicas 3 --write-quorum 2 >/dev/null
start_node 0
seed=$(jq -r .listen "$directory/0/addresses.json")
start_node 1 --seed "$seed"
start_node 2 --seed "$seed"
wait_until_replicated
payload=$(printf '%04000d' 0)
for group in $(seq $group_count); do
    run_on_node 0 group create "$group" --member self >/dev/null
    run_on_node 0 send "$group" --lines < <(yes "$payload" | head -n $message_count) >/dev/null
done
print_usage "sent $3 MB in $SECONDS s"

kill -9 "${process_ids[2]}"
wait "${process_ids[2]}" 2>/dev/null || true
run_on_node 0 send 1 --lines < <(yes "$payload" | head -n 5000) >/dev/null
start_time=$(date +%s%3N)
start_node 2 --seed "$seed"
echo "ready after $(($(date +%s%3N) - start_time)) ms"
wait_until_replicated
echo "replicated after $(($(date +%s%3N) - start_time)) ms"
echo "missed 20000000 bytes, and received $(get_status 2 shard_received_copy_bytes)"
print_usage restarted

SECONDS=0
run_on_node 0 listen --count $((message_count * group_count + 5000)) >/dev/null
echo "read in $SECONDS s"
sleep 15
print_usage acknowledged
