"""Short runs of the recorder in tests/history. After a failure, the history stays in the test's directory."""

import pytest

from history.check import check_history
from history.options import Options
from history.recorder import record_history

RUNS = {
    "crashes_and_partitions": Options(faults="process,network,disk", seed=2, duration_s=40),
    "absences": Options(faults="absence,network", retention_ms=1000, offline_member_counts="0,70,300", duration_s=40),
    "topology": Options(faults="topology,empty-disk", storage_client_count=0, member_count=5, duration_s=40),
    "segments_devices_and_backups": Options(
        faults="process,slow-primary,tokens",
        node_arguments="--threads=toggle",
        device_count=2,
        restore_count=1,
        init_arguments="--seal-size=1MiB",
        shard_count=1,
        history_share=0.7,
        payload_sizes="200,4000",
        duration_s=25,
    ),
    "rehearsals_and_restore": Options(faults="rehearsal", successor="backup", device_count=2, duration_s=8),
    "forced_successor": Options(faults="tokens", successor="disks", device_count=2, duration_s=5),
}


@pytest.mark.parametrize("options", RUNS.values(), ids=RUNS)
async def test_client_libraries_see_every_promise_kept(namespaces, tmp_path, options):
    report = check_history(await record_history(tmp_path / "cluster-0", options))
    assert not report.violations, str(report)
    assert report.counts["send ok"] > 100 and report.counts["event message"] > 100, str(report)
    assert not options.successor or report.counts["successor's messages"], str(report)
    assert "--seal-size" not in options.init_arguments or report.counts["shard_segments"], str(report)
