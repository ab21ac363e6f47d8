"""The examples and recipes across the skip of sequences that follows a reboot of all hosts."""

import asyncio
import os
import shutil
import sqlite3
import sys
from contextlib import closing

import listcast
import pytest
from test_examples import read_lines, start_in_terminal, start_process
from test_recipes import WORKER_SOURCE, read_recipe

from harness import REPOSITORY, TIMEOUT, start_host_cluster, wait_until

MIN_SKIPPED_SEQUENCE = 10**14


@pytest.fixture
def node(tmp_path, monkeypatch):
    """A member of a cluster with one storage node."""
    monkeypatch.setenv("LISTCAST_RUNTIME_DIR", str(tmp_path / "run"))
    with start_host_cluster(tmp_path, 1) as cluster:
        yield cluster.add_member()


def reboot_storage_node(node):
    (storage_node,) = node.cluster.storage_nodes
    storage_node.kill_process()
    shutil.rmtree(os.environ["LISTCAST_RUNTIME_DIR"])
    storage_node.start()


def send_text(node, group, text):
    """Returns the message's sequence."""
    node.run_command("send", group, "--timeout=50s", text)
    return node.get_json(f"/v1/groups/{group}")["last_sequence"]


def test_host_continues_its_ticks_and_standby_takes_over(node):
    def read_tick(process):
        return int(read_lines(process, 1)[0].removeprefix("sent tick "))

    script, standby_node = REPOSITORY / "examples/host-migration/host.py", node.cluster.add_member()
    node.run_command(
        "group", "create", "match", f"--member=self,{standby_node.peer_id}", "--admin", standby_node.peer_id
    )
    with start_process(sys.executable, script, node.data_directory, "match") as host:
        assert read_tick(host) == 1
        reboot_storage_node(node)
        while (sequence := read_tick(host)) < MIN_SKIPPED_SEQUENCE:
            pass
        assert read_tick(host) == sequence + 1
    with start_process(sys.executable, script, standby_node.data_directory, "match", "--standby") as standby:
        assert read_tick(standby) > sequence + 1


def test_chat_tail_and_listen_print_each_message_and_no_gap(node):
    chat_node, listcast_command = node.cluster.add_member(), node.cluster.executable
    node.run_command("group", "create", "room", f"--member=self,{chat_node.peer_id}", "--open", "--history=1h")
    send_text(node, "room", "before-reboot")
    chat_command = "node", REPOSITORY / "examples/chat/dist/chat.js", chat_node.data_directory, "room", "alice"
    with (
        start_in_terminal(*chat_command) as chat,
        start_process(listcast_command, "listen", f"--data-dir={node.data_directory}") as listen,
        start_process(listcast_command, "tail", "room", "--after=0", f"--data-dir={node.data_directory}") as tail,
    ):
        for process in (chat, listen, tail):
            while "before-reboot" not in (line := process.stdout.readline()):
                assert line, f"{process.args} has ended"
        reboot_storage_node(node)
        assert send_text(node, "room", "after-reboot") > MIN_SKIPPED_SEQUENCE
        for process in (chat, listen, tail):
            assert "after-reboot" in process.stdout.readline()


def test_exactly_once_recipe_applies_each_effect_once(node, tmp_path):
    database_path, source = (
        tmp_path / "effects.db",
        read_recipe("exactly-once.md", "Concurrent handlers") + WORKER_SOURCE,
    )
    node.run_command("group", "create", "room", "--member", "self")
    with closing(sqlite3.connect(database_path, TIMEOUT)) as database:
        database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE effects (group_name, sequence)")
        sequences = []
        for _ in range(3):
            with start_process(sys.executable, "-c", source, node.data_directory, database_path, "takeover"):
                sequences.extend(send_text(node, "room", "effect") for _ in range(5))
                wait_until(lambda: (sequences[-1],) in database.execute("SELECT sequence FROM effects"), "the effect")
            reboot_storage_node(node)
        with start_process(sys.executable, "-c", source, node.data_directory, database_path, "takeover"):
            sequences.append(send_text(node, "room", "effect"))
            wait_until(lambda: not node.get_json("/v1/groups/room")["retained_bytes"], "the acks")
        assert sorted(database.execute("SELECT sequence FROM effects")) == [(sequence,) for sequence in sequences]
    assert sequences[-1] > sequences[10] + 5 > sequences[5] > MIN_SKIPPED_SEQUENCE


def test_follower_yields_exact_state(node):
    recipe = {}
    exec(read_recipe("shared-state.md", "Following the state"), recipe)

    async def run_follower():
        async with asyncio.timeout(TIMEOUT), await listcast.connect(data_directory=node.data_directory) as client:
            await client.create_group("state", members=[client.peer_id], is_compact=True)
            await client.send("state", b"first", key="a")
            subscription = await client.subscribe()
            assert isinstance(await subscription.receive(), listcast.Joined)
            states = recipe["follow_state"](client, subscription, "state")
            assert await anext(states) == (1, {"a": b"first"})
            await asyncio.to_thread(reboot_storage_node, node)
            sequence = await client.send("state", b"second", key="b", timeout=TIMEOUT)
            assert sequence > MIN_SKIPPED_SEQUENCE
            assert await anext(states) == (sequence, {"a": b"first", "b": b"second"})

    asyncio.run(run_follower())


def test_exactly_once_recipe_fails_instead_of_dropping_messages_below_a_floor_that_the_group_never_had(node, tmp_path):
    """A cluster that is restored with its clocks behind the lost history has such sequences."""
    database_path, source = (
        tmp_path / "effects.db",
        read_recipe("exactly-once.md", "Concurrent handlers") + WORKER_SOURCE,
    )
    node.run_command("group", "create", "room", "--member", "self")
    with closing(sqlite3.connect(database_path)) as database:
        database.execute("CREATE TABLE floors (group_name PRIMARY KEY, sequence)")
        database.executescript("INSERT INTO floors VALUES ('room', 1 << 51)")
    send_text(node, "room", "effect")
    with start_process(sys.executable, "-c", source, node.data_directory, database_path, "shared") as worker:
        assert worker.wait() == 1
    assert node.get_json("/v1/groups/room")["retained_message_count"] == 1
