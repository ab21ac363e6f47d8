"""A file that must outlast a power loss, or must not return after one, needs a sync of its directory."""

import re
import signal
from collections.abc import Callable
from pathlib import Path

from harness import TIMEOUT, Cluster, Node, Stream, require, wait_until


def is_followed_by_directory_sync(trace: str, call_name: str, node: Node) -> bool:
    """Returns whether the thread that has made that call for the handover record syncs its directory next."""
    calls = re.findall(r"^(\d+) +(\w+)\((.*)", trace, re.MULTILINE)
    indexes = [index for index, (_, name, text) in enumerate(calls) if call_name in name and "handover.record" in text]
    require(indexes, f"the trace has no {call_name} of the handover record")
    thread_id = calls[indexes[0]][0]
    next_calls = [(name, text) for next_id, name, text in calls[indexes[0] + 1 :] if next_id == thread_id]
    return bool(next_calls) and next_calls[0][0] == "fsync" and f"<{node.data_directory}>" in next_calls[0][1]


def test_handover_record_is_created_and_removed_durably(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(3, 1)
    [node], trace_file = cluster.member_nodes, tmp_path / "trace"
    node.create_group("room", [node])
    node.save_message("room")
    node.stop_process()
    executable, node.executable = node.executable, tmp_path / "traced-listcast"
    options = f"--daemonize --follow-forks --decode-fds --trace=fsync,/unlink --output-append-mode -o {trace_file}"
    node.executable.write_text(f'#!/bin/sh\nexec strace {options} {executable} "$@"\n')
    node.executable.chmod(0o700)
    node.start()
    # This subscriber never releases its group, so the next start has to reserve it.
    stream = Stream(node)
    stream.require_result("subscribe", shared=True, subscriber_id=1)
    wait_until(lambda: node.get_metric("stream_events_total") == 2, "the delivery")
    node.stop_process(signal.SIGTERM)
    node.start()
    node.stop_process(signal.SIGKILL)
    wait_until(lambda: "killed by SIGKILL" in trace_file.read_text(), "the end of the trace", TIMEOUT)
    results = [is_followed_by_directory_sync(trace_file.read_text(), name, node) for name in ("fsync", "unlink")]
    assert results == [True, True]
