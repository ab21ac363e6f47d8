"""Times the three clients against a release build of the node, and prints a Markdown table.

Each run starts a new one-node cluster and one client process with the arguments DATA_DIRECTORY GROUP PAYLOAD_BYTES
ROUND_TRIP_COUNT BATCH_COUNT BATCH_SIZE. The client creates a group with itself as the member, and times three phases:

1. Two concurrent loops each pipeline BATCH_SIZE sends and wait for their results, BATCH_COUNT batches in total.
2. It subscribes, and receives, checks and acknowledges those messages.
3. It sends one message at a time, and waits for the result and the delivery.
"""

import argparse
import json
import resource
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from conformance.cluster import REPOSITORY, Cluster, get_executable

ROUND_TRIP_COUNT = 3000
BATCH_SIZE = 500
BATCH_COUNTS = {64: 400, 4096: 100}
COMMANDS = {
    "Rust": [get_executable("client-benchmark", "release")],
    "TypeScript": ["node", REPOSITORY / "sdk/typescript/build/tools/benchmark.js"],
    "Python": [sys.executable, REPOSITORY / "sdk/python/tools/benchmark.py"],
}


def get_child_cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_run(language, payload_bytes, parent_directory):
    batch_count = BATCH_COUNTS[payload_bytes]
    with (
        tempfile.TemporaryDirectory(dir=parent_directory) as directory,
        Cluster(Path(directory), node_count=1, executable=get_executable("listcast", "release")) as cluster,
    ):
        arguments = [cluster.nodes[0].data_directory, "group", payload_bytes, ROUND_TRIP_COUNT, batch_count, BATCH_SIZE]
        initial_cpu_seconds = get_child_cpu_seconds()
        result = json.loads(subprocess.check_output([*COMMANDS[language], *map(str, arguments)], timeout=300))
        cpu_seconds = get_child_cpu_seconds() - initial_cpu_seconds
    percentiles = statistics.quantiles(result["round_trip_seconds"], n=100)
    message_count = batch_count * BATCH_SIZE
    return {
        "round trip p50, µs": percentiles[49] * 1e6,
        "round trip p99, µs": percentiles[98] * 1e6,
        "1,000 sends/s": message_count / result["send_seconds"] / 1000,
        "1,000 deliveries/s": message_count / result["delivery_seconds"] / 1000,
        "client CPU per message, µs": cpu_seconds / (message_count + ROUND_TRIP_COUNT) * 1e6,
    }


def format_values(values):
    digit_count = 1 if max(values) < 20 else 0
    median, minimum, maximum = (f"{function(values):,.{digit_count}f}" for function in (statistics.median, min, max))
    return f"{median} ({minimum} to {maximum})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runs", type=int, default=3, help="the number of runs of each client and payload size")
    parser.add_argument("--directory", help="the parent of the node's data directory; a tmpfs excludes the disk")
    parser.add_argument("--languages", nargs="+", choices=COMMANDS, default=list(COMMANDS))
    options = parser.parse_args()
    runs = {(language, payload_bytes): [] for payload_bytes in BATCH_COUNTS for language in options.languages}
    for _ in range(options.runs):
        for (language, payload_bytes), results in runs.items():
            results.append(measure_run(language, payload_bytes, options.directory))
    columns = list(next(iter(runs.values()))[0])
    print(f"| client | payload bytes | {' | '.join(columns)} |\n|{'---|' * (len(columns) + 2)}")
    for (language, payload_bytes), results in runs.items():
        cells = [format_values([result[column] for result in results]) for column in columns]
        print(f"| {language} | {payload_bytes:,} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
