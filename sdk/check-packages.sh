#!/usr/bin/env bash
# Builds the crates, the npm tarball and the wheel into target/packages, installs them outside the checkout, and sends
# and receives with the installed copies. It also installs the last commit with `cargo install --git`.
# --quick skips the two release builds, and runs the clients against the checkout's debug build.
# Run .ci/run once before: it installs the build tools.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
cd "$repository"
case "${1:-}" in
  "" | --quick) ;;
  *) echo "usage: $0 [--quick]" >&2 && exit 2 ;;
esac

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
package_directory=$target_directory/packages
work_directory=$(mktemp -d)
cluster_process_id=
trap '[ -z "$cluster_process_id" ] || kill "$cluster_process_id"; wait; rm -rf "$work_directory"' EXIT

build_packages() {
  rm -rf "$package_directory"
  mkdir -p "$package_directory"
  local crate_options
  crate_options=$(cargo metadata --no-deps --format-version 1 | python3 -c '
import json, sys
print(*("--package=" + crate["name"] for crate in json.load(sys.stdin)["packages"] if crate["publish"] != []))')
  # install_crates compiles the packages, so cargo need not verify them.
  # shellcheck disable=SC2086
  cargo package --quiet --no-verify --allow-dirty --target-dir "$work_directory/package" $crate_options
  cp "$work_directory"/package/package/*.crate "$package_directory"
  npm pack --silent --workspace listcast --pack-destination "$package_directory"
  .venv/bin/python -m build --quiet --outdir "$package_directory" sdk/python
}

install_clients() {
  python3 -m venv venv
  venv/bin/pip install --quiet --disable-pip-version-check "$package_directory"/*.whl
  echo '{"private": true}' >package.json
  npm install --silent --ignore-scripts --no-audit --no-fund "$package_directory"/*.tgz
}

# The crates are not in a registry, so each dependency is patched to its unpacked package.
install_crates() {
  mkdir crates
  local crate patch_options=()
  for crate in "$package_directory"/*.crate; do
    tar -xzf "$crate" -C crates
  done
  for crate in crates/listcast-[a-z]*; do
    patch_options+=(--config "patch.crates-io.$(basename "${crate%-*}").path='$PWD/$crate'")
  done
  cargo install --quiet --root from-crates --path crates/listcast-[0-9]* "${patch_options[@]}"
}

# Sends with the Python package through one node, and receives with the npm package through another.
check_delivery() {
  local executable=$1 cluster_directory actual_output
  cluster_directory=$(mktemp -d "$work_directory/cluster-XXXX")
  mkfifo "$cluster_directory.ready"
  "$executable" cluster up --json --nodes 3 --dir "$cluster_directory" >"$cluster_directory.ready" &
  cluster_process_id=$!
  read -r <"$cluster_directory.ready"
  "$executable" group create room --member self --open --data-dir "$cluster_directory/node-0" >/dev/null

  venv/bin/python - "$cluster_directory/node-1" <<'PYTHON'
import asyncio, sys
import listcast

async def send_messages():
    async with await listcast.connect(data_directory=sys.argv[1]) as client:
        await asyncio.gather(client.join("room"), *(client.send("room", text) for text in ["one", "two", "three"]))

asyncio.run(send_messages())
PYTHON

  actual_output=$(timeout 60 node --input-type=module - "$cluster_directory/node-0" <<'JAVASCRIPT'
import { Client } from "listcast";

const client = await Client.connect({ dataDirectory: process.argv[2] });
for await (const event of await client.subscribe()) {
  if (event.type === "message") process.stdout.write(`${event.sequence}:${event.payload} `);
  if (event.sequence === 3) break;
}
await client.close();
JAVASCRIPT
  )
  kill "$cluster_process_id"
  wait "$cluster_process_id"
  cluster_process_id=
  diff <(echo "1:one 2:two 3:three ") <(echo "$actual_output")
  echo "the installed clients exchanged 3 messages through $executable"
}

build_packages
if [ "${1:-}" = --quick ]; then
  cargo build --quiet --workspace
fi
cd "$work_directory"
install_clients
if [ "${1:-}" = --quick ]; then
  check_delivery "$target_directory/debug/listcast"
else
  export CARGO_TARGET_DIR=$work_directory/target
  install_crates
  cargo install --quiet --locked --root from-git --git "file://$repository" listcast
  for executable in "$PWD"/from-{crates,git}/bin/listcast; do
    check_delivery "$executable"
    "$executable" demo
  done
fi
