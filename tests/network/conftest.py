"""Runs each asynchronous test against a cluster of its own."""

import asyncio
import inspect
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespace_cluster import Cluster, enter_namespace


@pytest.fixture
def cluster(tmp_path: Path, require_namespaces: None) -> Iterator[Cluster]:
    with enter_namespace(None):
        cluster = Cluster(tmp_path)
        try:
            asyncio.run(cluster.start_nodes(7))
            yield cluster
        finally:
            cluster.stop_nodes()


def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool:
    names = inspect.signature(pyfuncitem.obj).parameters
    asyncio.run(asyncio.wait_for(pyfuncitem.obj(*(pyfuncitem.funcargs[name] for name in names)), 120))
    return True
