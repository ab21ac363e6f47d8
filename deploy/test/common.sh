# The start of each script that `run` runs in its virtual machine.
set -euo pipefail
grep -q systemd.unit=test.service /proc/cmdline || { echo "this script changes the system; use deploy/test/run" >&2 && exit 2; }
trap '[[ $? == 0 ]] || { echo "FAILED: $BASH_COMMAND"; print_diagnostics; }' EXIT

wait_until() {
  local deadline=$((SECONDS + TIMEOUT_SECONDS))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout: $*" && return 1; }
    sleep 0.5
  done
}

# Prints the first code block of the guide $1 below the heading $2.
get_code_block() {
  sed -n "/^## $2/,\$p" "docs/guides/$1" | awk '/^```/ { fence_count++; next } fence_count == 1'
}

# Each check continues from the state that the previous one left.
run_checks() {
  for name; do
    echo "==> $name, at $SECONDS s"
    "check_$name"
  done
  echo "all checks passed"
}
