"""The pytest plugin: fixtures, the `known_issue` marker, asynchronous tests, and the rule that a skip fails in CI."""

import asyncio
import contextlib
import inspect
import itertools
import os
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

from .cluster import Cluster
from .executables import RELEASE_EXECUTABLE, get_previous_executable
from .namespaces import enter_new_namespaces
from .networks import Bridge, PrivateLoopback, Router
from .polling import wait_until
from .traffic import Traffic

LOG_LINE_COUNT = 10


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line(
        "markers",
        "known_issue(issue_id, is_intermittent=False): the test must fail in an assertion while docs/known-issues.md "
        "lists issue_id. With is_intermittent, it may also pass.",
    )


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        if marker := item.get_closest_marker("known_issue"):
            is_strict = not marker.kwargs.get("is_intermittent")
            reason = f"known issue {marker.args[0]}"
            item.add_marker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=is_strict))


def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool | None:
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    asyncio.run(pyfuncitem.obj(*(pyfuncitem.funcargs[name] for name in inspect.signature(pyfuncitem.obj).parameters)))
    return True


def fail_skip_in_ci(report: pytest.TestReport | pytest.CollectReport) -> None:
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI") == "true":
        report.outcome, report.longrepr = "failed", f"CI does not allow a skip: {report.longrepr}"


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    report = yield
    fail_skip_in_ci(report)
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    fail_skip_in_ci(report)
    if report.failed and (directory := getattr(item, "funcargs", {}).get("tmp_path")):
        for path in sorted(directory.glob("cluster-*/*.log")):
            lines = path.read_text(errors="replace").splitlines()[-LOG_LINE_COUNT:]
            report.sections.append((str(path), "\n".join(line[:300] for line in lines)))
    return report


@pytest.fixture
def namespaces() -> Iterator[None]:
    """Gives the test its own network and mounts."""
    if os.geteuid() != 0:
        pytest.skip("namespaces need root; run pytest with `unshare --map-root-user --net --mount`")
    with enter_new_namespaces():
        yield


@pytest.fixture
def start_cluster(namespaces: None, tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Returns a function that starts a cluster of the release build, by default on a `PrivateLoopback`.

    It takes the parameters of `Cluster.add_nodes` and the options of `Cluster`. Without nodes, the test adds them.
    """
    indexes = itertools.count()

    def start(storage_count: int = 0, member_count: int = 0, **options: Any) -> Cluster:
        node_options = {name: options.pop(name) for name in ("storage_arguments", "disk_mib") if name in options}
        options = {"executable": RELEASE_EXECUTABLE, "network": options.get("network") or PrivateLoopback()} | options
        cluster = exit_stack.enter_context(Cluster(tmp_path / f"cluster-{next(indexes)}", **options))
        if storage_count:
            cluster.add_nodes(storage_count, member_count, **node_options)
        return cluster

    with contextlib.ExitStack() as exit_stack:
        yield start


@pytest.fixture
def bridged_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Seven nodes with eight shards, which listen on all interfaces of their machines and have one seed each."""
    cluster = start_cluster(network=Bridge(listen_ip="0.0.0.0"), init_arguments=["--shards", "8"])
    founder, *others = (cluster.create_node() for _ in range(7))
    founder.start_process([others[0].address])
    for node in others:
        node.start_process([founder.address])
    wait_until(cluster.is_complete, "the cluster to settle")
    return cluster


@pytest.fixture
def traffic(start_cluster: Callable[..., Cluster]) -> Traffic:
    """An empty cluster on a loopback interface with an MTU of 1,500."""
    return Traffic(start_cluster(network=PrivateLoopback(mtu=1500)))


@pytest.fixture
def routed_traffic(start_cluster: Callable[..., Cluster]) -> Traffic:
    return Traffic(start_cluster(network=Router()))


@pytest.fixture
def find_release() -> Callable[[str], Path]:
    """Returns a function that returns the executable of an earlier version, such as "0.3.0"."""

    def find(version: str) -> Path:
        if not (path := get_previous_executable(version)).is_file():
            pytest.skip(f"{path} is missing; `.ci/build-releases` builds it")
        return path

    return find
