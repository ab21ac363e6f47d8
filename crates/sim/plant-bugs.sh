#!/usr/bin/env bash
# Plants one protocol bug at a time in a copy of the committed sources, and fails unless the simulator catches each.
# Usage: crates/sim/plant-bugs.sh [NAME_PATTERN]. SEED_COUNT and THREAD_COUNT set the effort per bug.
set -euo pipefail
cd "$(dirname "$0")/../.."
name_pattern=${1:-.}
work_directory=$PWD/target/planted-bugs
rm -rf "$work_directory/sources"
mkdir -p "$work_directory/sources"
git archive HEAD | tar -xm -C "$work_directory/sources"
cd "$work_directory/sources"
missed_count=0

# Takes NAME, FILE and pairs of OLD and NEW text. Replaces each in crates/FILE, runs seeds until one fails, and restores the file.
plant_bug() {
  local name=$1 file=crates/$2 original planted output
  [[ $name =~ $name_pattern ]] || return 0
  original=$(<"$file")
  planted=$original
  while shift 2 && (($# > 0)); do
    [[ $planted == *"$1"* ]] || { echo "$name: $file no longer contains: $1" >&2; exit 2; }
    planted=${planted/"$1"/"$2"}
  done
  printf '%s\n' "$planted" >"$file"
  RUSTFLAGS=-Awarnings cargo build --quiet --release -p listcast-sim --target-dir ../target
  if output=$(../target/release/listcast-sim run --seed-count "${SEED_COUNT:-10000}" --max-failures 1 \
    ${THREAD_COUNT:+--threads "$THREAD_COUNT"} 2>/dev/null); then
    printf '%-36s MISSED\n' "$name"
    missed_count=$((missed_count + 1))
  else
    printf '%-36s %s\n' "$name" "$(grep -m1 -oE '^seed [0-9]+: [A-Za-z]+' <<<"$output")"
  fi
  printf '%s\n' "$original" >"$file"
}

plant_bug acknowledge-before-fsync shard/src/backup.rs \
  'copy.poll_durable_index(&environment.disk)' 'copy.log.get_last_index()'
plant_bug commit-on-one-replica shard/src/primary/replication.rs \
  'members.len().saturating_sub(write_quorum)' 'members.len() - 1'
plant_bug answer-before-commit shard/src/primary/replication.rs \
  'held.0 <= primary.commit_index' 'held.0 <= primary.local_durable_index'
plant_bug skip-fence shard/src/replica.rs \
  'if epoch < promised_epoch => {' 'if false => {' \
  'if epoch > promised_epoch || matches!' 'if epoch != promised_epoch || matches!'
plant_bug trust-restarted-replica shard/src/primary/recovery.rs \
  'active.members.contains(&log.holder)' 'true'
plant_bug ignore-better-log shard/src/primary/recovery.rs \
  'if best.holder == context.local {' 'if own_position.is_some() {'
plant_bug count-unfinished-copy shard/src/primary/follower.rs \
  'self.durable_index = 0;' 'self.durable_index = copy.log.get_last_index();'
plant_bug execute-duplicate-call shard/src/state/call_history.rs \
  'Lookup::Logged(verdict) => Admission::Duplicate(verdict)' 'Lookup::Logged(_) => Admission::Execute'
plant_bug ignore-call-order shard/src/state/call_history.rs \
  'Some(Lookup::New)) => Admission::OutOfOrder' 'Some(Lookup::New)) => Admission::Execute'
plant_bug execute-session-retry shard/src/state/call_history.rs \
  'Lookup::Logged(verdict) => Some(verdict)' 'Lookup::Logged(_) => None'
plant_bug execute-superseded-retry shard/src/state/call_history.rs \
  'Lookup::Overtaken => Some(Err(ErrorCode::Superseded))' 'Lookup::Overtaken => None'
plant_bug ignore-idempotency-key shard/src/primary/calls.rs \
  'return Ok((Ok(sequence), false));' ''
plant_bug reuse-sequences-after-delete shard/src/primary/calls.rs \
  'self.copy.read_last_sequence(disk, &call.group)?.unwrap_or(0) + 1' '1'
plant_bug expire-early shard/src/primary/expiry.rs \
  'retention_millis + SLACK_TICK_COUNT * interval.as_millis() as u64' 'retention_millis / 2'
plant_bug skip-notification-after-failover shard/src/primary/mod.rs \
  'leader.watch_all_groups();' ''
plant_bug deliver-below-ack member/src/position.rs \
  'self.acked = self.acked.max(status.cursor);' ''
plant_bug report-unknown-as-refused member/src/calls.rs \
  'was_transmitted || request.session' 'request.session'

exit $((missed_count > 0))
