"""Runs the Python code of the manual's recipes."""

import asyncio
import re
import sqlite3
import sys
from contextlib import ExitStack, closing
from types import SimpleNamespace

import listcast
import pytest
from test_examples import start_process

from harness import REPOSITORY, TIMEOUT, start_host_cluster, wait_until

WORKER_SOURCE = """
async def prepare_effect(message):
    await asyncio.sleep(message.sequence * 7 % 20 / 100)
    return lambda database: database.execute("INSERT INTO effects VALUES (?, ?)", (message.group, message.sequence))

async def run_worker(data_directory, database_path, mode):
    database = sqlite3.connect(database_path, 60)
    database.executescript(SCHEMA)
    async with await listcast.connect(data_directory=data_directory) as client:
        await consume_messages(client, await client.subscribe(**{mode: True}), database, prepare_effect, repr)

asyncio.run(run_worker(*sys.argv[1:]))
"""


@pytest.fixture
def node(tmp_path):
    with start_host_cluster(tmp_path, 1) as cluster:
        yield cluster.storage_nodes[0]


def read_recipe(page, heading):
    text = (REPOSITORY / "docs/guides" / page).read_text().partition(f"# {heading}\n")[2]
    return (
        "import asyncio, collections, sqlite3, sys, listcast\n" + re.search("```python\n(.*?)```", text, re.DOTALL)[1]
    )


@pytest.mark.parametrize("mode", ["takeover", "shared"])
def test_concurrent_handlers_apply_each_effect_once_through_crashes_and_rejoins(node, tmp_path, mode):
    database_path, groups, expected_effects = tmp_path / "effects.db", ["a", "b"], []
    source = read_recipe("exactly-once.md", "Concurrent handlers") + WORKER_SOURCE
    command = sys.executable, "-c", source, node.data_directory, database_path, mode
    with closing(sqlite3.connect(database_path, TIMEOUT)) as database, ExitStack() as exit_stack:
        database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE effects (group_name, sequence)")

        def read_effects():
            return sorted(database.execute("SELECT * FROM effects"))

        for group in groups:
            node.run_command("group", "create", group, "--member", "self")
        workers = []
        for round_index in range(5):
            threshold = len(expected_effects) + 50
            for group in groups:
                node.run_command("send", group, "--lines", input="owed\n" * 150)
                expected_effects += [(group, 151 * round_index + offset) for offset in range(1, 151)]
                node.run_command("group", "leave", group)
                node.run_command("send", group, "not owed")
                node.run_command("group", "join", group)
            workers += [exit_stack.enter_context(start_process(*command)) for _ in range(2 - len(workers))]
            wait_until(lambda threshold=threshold: len(read_effects()) >= threshold, "the workers to make progress")
            running_worker = next(worker for worker in workers if worker.poll() is None)
            running_worker.kill()
            workers = [worker for worker in workers if worker is not running_worker and mode == "shared"]
        exit_stack.enter_context(start_process(*command))
        wait_until(lambda: not any(row["retained_bytes"] for row in node.get_json("/v1/groups")["groups"]), "the acks")
        assert read_effects() == sorted(expected_effects)
        assert database.execute("SELECT count(*) FROM applied").fetchone()[0] < len(expected_effects) / 2


def test_follower_yields_only_exact_states_through_skips_and_a_rejoin(node):
    recipe, history, received_sequences = {}, {}, set()
    exec(read_recipe("shared-state.md", "Following the state"), recipe)

    async def run_follower():
        async with asyncio.timeout(TIMEOUT), await listcast.connect(data_directory=node.data_directory) as client:

            async def set_keys(indexes, value):
                sends = {str(index): client.send("state", value, key=str(index)) for index in indexes}
                history.update({await send: (key, value) for key, send in sends.items()})

            async def receive_event():
                event = await subscription.receive()
                if isinstance(event, listcast.Message):
                    received_sequences.add(event.sequence)
                return event

            async def check_states():
                async for sequence, state in states:
                    values = dict(history[earlier] for earlier in sorted(history) if earlier <= sequence)
                    wrong_keys = [key for key, value in values.items() if state.get(key) != (value or None)]
                    assert not wrong_keys, f"at sequence {sequence}"
                    if sequence == max(history):
                        return

            await client.create_group("state", members=[client.peer_id], is_open=True, is_compact=True)
            await set_keys(range(1500), b"initial")
            subscription = await client.subscribe()
            # This event would make the follower read the state again, instead of the changes.
            assert isinstance(await subscription.receive(), listcast.Joined)
            states = recipe["follow_state"](client, SimpleNamespace(receive=receive_event), "state")
            await check_states()
            # The follower is absent, so it skips the changes that the second round replaces.
            subscription.close()
            await set_keys(range(1500), b"first".ljust(4000))
            await set_keys(range(0, 1500, 2), b"second".ljust(4000))
            subscription = await client.subscribe()
            await check_states()
            assert len(received_sequences & set(range(1501, 3001))) == 750
            await client.leave("state")
            await set_keys([1], b"")
            await client.join("state")
            await set_keys([2], b"third")
            await check_states()

    asyncio.run(run_follower())
