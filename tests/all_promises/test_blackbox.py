"""Short runs of `listcast-blackbox` that need root or an earlier release. `cargo test` has the other one."""

import subprocess

import pytest

from harness import RELEASE_EXECUTABLE, get_executable


@pytest.fixture
def run_blackbox(namespaces, tmp_path):
    def run(*arguments, rate=25):
        command = [get_executable("listcast-blackbox", "release"), "run", "--binary", RELEASE_EXECUTABLE]
        command += ["--output-directory", tmp_path / "run", "--nodes", "6", "--rate", str(rate), *arguments]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert result.returncode == 0, result.stdout
        return result.stdout

    return run


def test_cluster_recovers_from_network_faults_within_30_seconds(run_blackbox):
    faults = "delay,loss,small-mtu,partial-partition"
    run_blackbox("--duration", "1s", "--namespaces", "--faults", faults, "--recovery-timeout", "30s")


def test_upgrade_from_previous_release_under_load_keeps_every_promise(run_blackbox, find_release):
    output = run_blackbox("--duration", "40s", "--initial-binary", find_release("0.3.0"), "--faults", "upgrade,kill")
    assert " upgrade " in output


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_rolling_upgrade_between_other_faults_keeps_every_promise(run_blackbox, find_release, monkeypatch, release):
    monkeypatch.setenv("LISTCAST_SEAL_SIZE", "1MiB")
    monkeypatch.setenv("LISTCAST_SHARDS", "1")
    arguments = ["--previous-binary", find_release(release), "--faults", "rolling-upgrade,kill,pause,empty-disk"]
    output = run_blackbox("--duration", "1s", *arguments, rate=100)
    assert " downgrade " in output and " activate " in output


def test_nodes_that_start_and_stop_their_threads_keep_every_promise(run_blackbox, monkeypatch):
    monkeypatch.setenv("LISTCAST_THREADS", "toggle")
    faults = "kill,pause,restart-all,partial-partition,loss,small-mtu"
    run_blackbox("--duration", "1s", "--namespaces", "--faults", faults, rate=200)


def test_lease_ends_in_time_between_other_faults(run_blackbox):
    assert "SIGKILL leased-" in run_blackbox("--duration", "1s", "--faults", "lease,kill,restart-all,lease")


def test_cluster_that_seals_segments_keeps_every_promise(run_blackbox, monkeypatch, tmp_path):
    monkeypatch.setenv("LISTCAST_SEAL_SIZE", "1MiB")
    monkeypatch.setenv("LISTCAST_SHARDS", "1")
    run_blackbox("--duration", "40s", "--faults", "kill,rollback,drain,restart-all,empty-disk", rate=100)
    assert any("sealing the retained messages" in path.read_text() for path in (tmp_path / "run").rglob("*.log"))


@pytest.mark.parametrize("host_count", [2, 3, 5])
def test_small_cluster_that_drops_sealed_rows_keeps_every_promise(run_blackbox, monkeypatch, tmp_path, host_count):
    monkeypatch.setenv("LISTCAST_SEAL_SIZE", "1MiB")
    monkeypatch.setenv("LISTCAST_SHARDS", "1")
    faults = "kill,restart-all,reboot,partition,quota,bit-rot"
    # Two hosts have no spare replica, so a destroyed disk would need a forced recovery.
    faults += ",rollback,empty-disk,full-disk,lost-writes,drain" if host_count > 2 else ""
    run_blackbox("--duration", "60s", "--hosts", str(host_count), "--namespaces", "--faults", faults, rate=100)
    assert any("sealing the retained messages" in path.read_text() for path in (tmp_path / "run").rglob("*.log"))
