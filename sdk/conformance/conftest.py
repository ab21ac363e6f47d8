import itertools
import signal
from contextlib import ExitStack

import pytest

from harness import DRIVER_COMMANDS, Driver, Proxy, get_result, start_host_cluster

GROUP_INDEXES = itertools.count()


class Environment:
    """The resources of one test: a new peer behind a proxy, an unused group name, and driver processes."""

    def __init__(self, cluster, driver_command, exit_stack):
        self.cluster = cluster
        self.driver_command = driver_command
        self.group = f"group-{next(GROUP_INDEXES)}"
        self.node = cluster.add_member()
        exit_stack.callback(self.node.stop_process, signal.SIGTERM)
        self.proxy = Proxy(self.node)
        exit_stack.callback(self.proxy.close)
        self._exit_stack = exit_stack

    def start_driver(self):
        driver = Driver(self.driver_command)
        self._exit_stack.callback(driver.kill)
        return driver

    def connect_client(self, **limits):
        client = self.start_driver()
        connection = client.start_connect(address=self.proxy.address, token=self.node.read_token(), **limits)
        assert get_result(connection) == self.node.peer_id
        return client

    def connect_member(self, **limits):
        """Connects a client, and creates the group with the client's peer as its member."""
        client = self.connect_client(**limits)
        assert client.call("create", group=self.group, members=[self.node.peer_id], open=False) == 1
        return client

    def get_last_sequence(self):
        """Asks the node directly, not through the client under test."""
        return self.node.get_json(f"/v1/groups/{self.group}")["last_sequence"]

    def get_cursor(self):
        return self.node.get_json(f"/v1/groups/{self.group}/members")["members"][0]["cursor"]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with start_host_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def create_environment(cluster):
    with ExitStack() as exit_stack:
        yield lambda driver_command: Environment(cluster, driver_command, exit_stack)


@pytest.fixture(params=DRIVER_COMMANDS)
def environment(request, create_environment):
    return create_environment(DRIVER_COMMANDS[request.param])


@pytest.fixture
def environments(create_environment):
    return [create_environment(command) for command in DRIVER_COMMANDS.values()]
