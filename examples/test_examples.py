"""Runs each example as a user would, and checks its output."""

import base64
import fcntl
import itertools
import json
import os
import random
import re
import signal
import socket
import sqlite3
import subprocess
import sys
import termios
import threading
import tty
from collections import Counter
from contextlib import ExitStack, closing, contextmanager

import pytest

from harness import REPOSITORY, TIMEOUT, HttpError, get_executable, start_host_cluster, wait_until


@pytest.fixture
def cluster(tmp_path):
    with start_host_cluster(tmp_path, 3) as cluster:
        yield cluster


@contextmanager
def start_process(*command, stdout=subprocess.PIPE):
    """Kills the process at the end of the block, or after the timeout, so that no read blocks forever."""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=stdout, encoding="utf-8", bufsize=1) as process:
        timer = threading.Timer(TIMEOUT, process.kill)
        timer.start()
        try:
            yield process
        finally:
            timer.cancel()
            process.kill()


@contextmanager
def start_in_terminal(*command):
    """Like `start_process`, but the standard output is a terminal."""
    controller, terminal = os.openpty()
    tty.setraw(terminal)
    with start_process(*command, stdout=terminal) as process:
        os.close(terminal)
        process.stdout = os.fdopen(controller, encoding="utf-8")
        yield process


def read_lines(process, count):
    return [process.stdout.readline().rstrip("\n") for _ in range(count)]


def test_chat_delivers_the_messages_that_a_user_missed(cluster):
    def start_chat(index, user_name):
        script = REPOSITORY / "examples/chat/dist/chat.js"
        return start_in_terminal("node", script, cluster.storage_nodes[index].data_directory, "lobby", user_name)

    with start_chat(0, "alice") as alice:
        assert read_lines(alice, 1) == ["* joined lobby"]
        with start_chat(1, "bob") as bob:
            assert read_lines(bob, 1) == ["* joined lobby"]
            alice.stdin.write("hello\n")
            assert read_lines(bob, 1) == ["#1 alice: hello"]
            bob.stdin.write("hi \x1b[2J\n")
            assert read_lines(bob, 1) == ["#2 bob: hi \ufffd[2J"]
            bob.stdin.close()
            assert bob.wait() == 0
        alice.stdin.write("still there?\nbye\n")
        missed_lines = ["#3 alice: still there?", "#4 alice: bye"]
        assert read_lines(alice, 4) == ["#1 alice: hello", "#2 bob: hi \ufffd[2J", *missed_lines]
        with start_chat(1, "bob") as bob:
            assert read_lines(bob, 2) == missed_lines
            bob.stdin.write("/leave\n")
            assert bob.wait() == 0
    assert cluster.storage_nodes[0].get_json("/v1/groups/lobby")["member_count"] == 1


def test_game_session_ends_with_equal_boards():
    output = subprocess.check_output([get_executable("listcast-game-session")], text=True, timeout=TIMEOUT)
    expected_pattern = (
        r"3 players claimed the first 12 cells\n"
        r"cyd crashed, and 2 players claimed the other 12 cells\n"
        r"cyd restarted, and the game ended after 60 claims\n"
        r"ada sees ([abc]{12}[ab]{12})\nbob sees \1\ncyd sees \1\n"
        r"all boards are equal\n"
    )
    assert re.fullmatch(expected_pattern, output), output


def test_consumer_applies_each_deposit_once_through_sigkill(cluster, tmp_path):
    generator, node, database_path = random.Random(1), cluster.storage_nodes[1], tmp_path / "ledger.db"
    script = REPOSITORY / "examples/sqlite-consumer/consumer.py"
    deposits = []

    run_command = cluster.storage_nodes[0].run_command

    def send_deposits(count):
        batch = [{"account": generator.choice("abc"), "amount": generator.randint(1, 1000)} for _ in range(count)]
        run_command("send", "deposits", "--lines", input="".join(f"{json.dumps(deposit)}\n" for deposit in batch))
        deposits.extend(batch)

    def check_database():
        """Checks that the balances are those of the deposits up to the cursor, and returns the cursor."""
        with closing(sqlite3.connect(database_path)) as database:
            [(cursor,)] = database.execute("SELECT sequence FROM cursors")
            expected_balances = Counter()
            for deposit in deposits[:cursor]:
                expected_balances[deposit["account"]] += deposit["amount"]
            assert dict(database.execute("SELECT * FROM balances")) == expected_balances
        return cursor

    run_command("group", "create", "deposits", "--member", node.peer_id)
    cursor = 0
    for round_index in range(10):
        send_deposits(200)
        with start_process(sys.executable, script, node.data_directory, "deposits", database_path) as consumer:
            line_count = generator.randint(1, 150)
            assert read_lines(consumer, line_count) == [f"applied {cursor + 1 + index}" for index in range(line_count)]
        cursor = check_database()
        if round_index == 4:
            node.kill_process()
            node.start()

    send_deposits(1)
    with start_process(sys.executable, script, node.data_directory, "deposits", database_path) as consumer:
        assert read_lines(consumer, len(deposits) - cursor)[-1] == f"applied {len(deposits)}"
        wait_until(lambda: node.get_json("/v1/groups/deposits")["retained_message_count"] == 0, "the last ack")
    assert check_database() == len(deposits)


def test_overlapping_consumers_apply_each_deposit_once(cluster, tmp_path):
    node, database_path, deposit_count = cluster.storage_nodes[0], tmp_path / "ledger.db", 1000
    script = REPOSITORY / "examples/sqlite-consumer/consumer.py"
    command = sys.executable, script, node.data_directory, "deposits", database_path

    def send_deposits(count):
        node.run_command("send", "deposits", "--lines", input='{"account": "a", "amount": 1}\n' * count)

    node.run_command("group", "create", "deposits", "--member", "self")
    send_deposits(1)
    with start_process(*command) as first_consumer, closing(sqlite3.connect(database_path)) as database:
        assert read_lines(first_consumer, 1) == ["applied 1"]
        # While the test holds the write lock, both consumers receive deposit 2 and wait to apply it.
        database.execute("BEGIN IMMEDIATE")
        send_deposits(deposit_count - 1)
        wait_until(lambda: node.get_metric("stream_events_total") > deposit_count, "the first consumer's deliveries")
        event_count = node.get_metric("stream_events_total")
        with start_process(*command):
            wait_until(lambda: node.get_metric("stream_events_total") > event_count, "the takeover")
            database.rollback()
            wait_until(lambda: node.get_json("/v1/groups/deposits")["retained_message_count"] == 0, "the last ack")
            exit_code = first_consumer.wait()
        assert list(database.execute("SELECT * FROM balances")) == [("a", deposit_count)]
        assert exit_code == 0


def test_match_moves_to_the_standby_while_its_host_is_paused(cluster):
    script, (host_node, standby_node, player_node) = (
        REPOSITORY / "examples/host-migration/host.py",
        cluster.storage_nodes,
    )
    members = ",".join(node.peer_id for node in cluster.storage_nodes)
    host_node.run_command("group", "create", "match", "--member", members, "--admin", standby_node.peer_id)
    with start_process(sys.executable, script, host_node.data_directory, "match") as host:
        assert read_lines(host, 2) == ["sent tick 1", "sent tick 2"]
        host.send_signal(signal.SIGSTOP)
        with start_process(sys.executable, script, standby_node.data_directory, "match", "--standby") as standby:
            assert read_lines(standby, 2)[-1].startswith("sent tick")
            host.send_signal(signal.SIGCONT)
            assert host.stdout.readlines()[-1] == "another peer is the host\n"
    with pytest.raises(HttpError, match="status 403"):
        host_node.call_route("DELETE", "/v1/groups/match")
    messages = player_node.get_json("/v1/groups/match/messages?limit=10000")["messages"]
    assert [base64.b64decode(message["payload"]) for message in messages] == [
        b"tick %d" % (index + 1) for index in range(len(messages))
    ]
    senders = [sender for sender, _ in itertools.groupby(message["sender"] for message in messages)]
    assert senders == [host_node.peer_id, standby_node.peer_id]


def test_shared_workers_apply_each_deposit_once_through_sigkill(cluster, tmp_path):
    generator, node, database_path = random.Random(2), cluster.storage_nodes[0], tmp_path / "ledger.db"
    groups, round_count, batch_size = [f"deposits-{index}" for index in range(6)], 8, 30
    script = REPOSITORY / "examples/sqlite-consumer/consumer.py"
    command = sys.executable, script, "--shared", node.data_directory, *groups, database_path

    def read_balance():
        with closing(sqlite3.connect(database_path, TIMEOUT)) as database:
            return database.execute("SELECT total(amount) FROM balances").fetchone()[0]

    def send_deposits(count):
        for group in groups:
            node.run_command("send", group, "--lines", input='{"account": "a", "amount": 1}\n' * count)

    for group in groups:
        node.run_command("group", "create", group, "--member", "self")
    send_deposits(1)
    with ExitStack() as exit_stack:
        workers = [exit_stack.enter_context(start_process(*command))]
        assert read_lines(workers[0], 1) == ["applied 1"]
        for round_index in range(round_count):
            workers += [exit_stack.enter_context(start_process(*command)) for _ in range(3 - len(workers))]
            send_deposits(batch_size)
            threshold = (round_index + generator.random()) * batch_size * len(groups)
            wait_until(lambda threshold=threshold: read_balance() >= threshold, "the workers to make progress")
            workers.pop(generator.randrange(3)).kill()
        wait_until(
            lambda: not any(group["retained_bytes"] for group in node.get_json("/v1/groups")["groups"]), "the last acks"
        )
    assert read_balance() == (1 + round_count * batch_size) * len(groups)


def test_chat_leaves_the_membership_events_of_other_groups(cluster):
    node = cluster.storage_nodes[0]
    node.run_command("group", "create", "orders", "--member", "self")
    node.run_command("group", "leave", "orders")
    script = REPOSITORY / "examples/chat/dist/chat.js"
    with start_in_terminal("node", script, node.data_directory, "lobby", "ada") as chat:
        chat.stdin.write("hello\n")
        assert read_lines(chat, 2) == ["* joined lobby", "#1 ada: hello"]
        chat.stdin.close()
        assert chat.wait() == 0
    with start_process(cluster.executable, "listen", "--data-dir", node.data_directory) as listener:
        assert read_lines(listener, 2) == ['"orders" joined; first sequence 1', '"orders" left; last sequence 0']


def test_consumer_applies_the_deposits_of_a_deleted_group(cluster, tmp_path):
    node, script = cluster.storage_nodes[0], REPOSITORY / "examples/sqlite-consumer/consumer.py"
    node.run_command("group", "create", "january", "--member", "self")
    node.run_command("send", "january", "--lines", input='{"account": "a", "amount": 1}\n' * 2)
    node.run_command("group", "delete", "january")
    with start_process(sys.executable, script, node.data_directory, "january", tmp_path / "ledger.db") as consumer:
        assert read_lines(consumer, 2) == ["applied 1", "applied 2"]


def test_host_reads_every_tick_before_it_sends_one(cluster):
    node, script = cluster.storage_nodes[0], REPOSITORY / "examples/host-migration/host.py"
    node.run_command("group", "create", "match", "--member", "self")
    node.run_command("send", "match", "--lines", input="tick\n" * 50)
    with start_process(sys.executable, script, node.data_directory, "match") as host:
        assert read_lines(host, 1) == ["sent tick 51"]
        wait_until(lambda: node.get_json("/v1/groups/match/members")["members"][0]["cursor"] >= 50, "the host's ack")


def test_standby_takes_over_after_a_change_of_the_admins(cluster):
    script, (host_node, standby_node, player_node) = (
        REPOSITORY / "examples/host-migration/host.py",
        cluster.storage_nodes,
    )
    members = f"self,{standby_node.peer_id}"
    host_node.run_command("group", "create", "match", "--member", members, "--admin", standby_node.peer_id)
    with start_process(sys.executable, script, host_node.data_directory, "match") as host:
        assert read_lines(host, 1) == ["sent tick 1"]
        with start_process(sys.executable, script, standby_node.data_directory, "match", "--standby") as standby:
            wait_until(
                lambda: any(member["cursor"] for member in host_node.get_json("/v1/groups/match/members")["members"]),
                "the standby's first ack",
            )
            host_node.call_route("PUT", f"/v1/groups/match/admins/{player_node.peer_id}")
            host.kill()
            assert read_lines(standby, 1)[0].startswith("sent tick")


def test_consumer_records_a_lost_gap_and_applies_later_deposits(cluster, tmp_path):
    node, script = cluster.storage_nodes[0], REPOSITORY / "examples/sqlite-consumer/consumer.py"
    node.run_command("group", "create", "deposits", "--member", "self")
    node.force_recovery()
    node.run_command("send", "deposits", '{"account": "a", "amount": 1}')
    sequence = node.get_json("/v1/groups/deposits")["last_sequence"]
    with start_process(sys.executable, script, node.data_directory, "deposits", tmp_path / "ledger.db") as consumer:
        assert read_lines(consumer, 1) == [f"applied {sequence}"]
    with closing(sqlite3.connect(tmp_path / "ledger.db")) as database:
        query = "SELECT min(first_sequence), max(last_sequence) FROM gaps WHERE reason = 'lost'"
        assert list(database.execute(query)) == [(1, sequence - 1)]


def test_standby_takes_over_a_match_that_reuses_a_name(cluster):
    script, node = REPOSITORY / "examples/host-migration/host.py", cluster.storage_nodes[0]
    node.run_command("group", "create", "match", "--member", "self")
    node.run_command("send", "match", "tick 1")
    node.call_route("DELETE", "/v1/groups/match")
    node.run_command("group", "create", "match", "--member", "self")
    with start_process(sys.executable, script, node.data_directory, "match", "--standby") as standby:
        assert read_lines(standby, 1) == ["sent tick 2"]


@pytest.mark.parametrize("is_node_replaced", [True, False])
def test_consumer_with_a_cursor_joins_on_a_new_node_or_in_a_recreated_group(cluster, tmp_path, is_node_replaced):
    node, database_path = cluster.storage_nodes[0], tmp_path / "ledger.db"
    command = sys.executable, REPOSITORY / "examples/sqlite-consumer/consumer.py"
    deposit = '{"account": "a", "amount": 1}'
    node.run_command("group", "create", "deposits", "--open", "--member", "self")
    node.run_command("send", "deposits", deposit)
    with start_process(*command, node.data_directory, "deposits", database_path) as consumer:
        assert read_lines(consumer, 1) == ["applied 1"]
    if is_node_replaced:
        node = cluster.storage_nodes[1]
    else:
        node.run_command("group", "delete", "deposits")
        node.run_command("group", "create", "deposits", "--open")
    cluster.storage_nodes[0].run_command("send", "deposits", deposit)
    with start_process(*command, node.data_directory, "deposits", database_path) as consumer:
        wait_until(lambda: node.peer_id in node.get_cursors("deposits"), "the join")
        node.run_command("send", "deposits", deposit)
        assert read_lines(consumer, 1) == ["applied 3"]
    with closing(sqlite3.connect(database_path)) as database:
        assert list(database.execute("SELECT * FROM gaps")) == [("deposits", 2, 2, "not_member")]


def test_chat_acknowledges_no_message_that_it_cannot_print(cluster):
    node = cluster.storage_nodes[0]
    command = "node", REPOSITORY / "examples/chat/dist/chat.js", node.data_directory, "lobby", "ada"
    node.run_command("group", "create", "lobby", "--member", "self")
    node.run_command("send", "lobby", "hello")
    with open("/dev/full", "wb") as output, subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output) as chat:
        assert chat.wait(TIMEOUT) == 1
    with start_process(*command) as chat:
        assert read_lines(chat, 2) == ["* joined lobby", "#1 hello"]


@pytest.mark.parametrize("is_socket", [False, True])
def test_chat_acknowledges_no_line_that_may_be_unread_in_a_pipe(cluster, tmp_path, is_socket: bool) -> None:
    node, output_path = cluster.storage_nodes[0], tmp_path / "output"
    command = "node", REPOSITORY / "examples/chat/dist/chat.js", node.data_directory, "lobby", "ada"
    node.run_command("group", "create", "lobby", "--member", "self")
    node.run_command("send", "lobby", "hello")
    reader, writer = [end.detach() for end in socket.socketpair()] if is_socket else os.pipe()
    with start_process(*command, stdout=writer) as chat, open(reader, "rb"), open(writer, "wb"):
        expected_size = len("* joined lobby\n#1 hello\n")
        wait_until(lambda: count_unread_bytes(reader) == expected_size, "the lines")
        chat.stdin.close()
        assert chat.wait() == 0
    with output_path.open("wb") as output, start_process(*command, stdout=output) as chat:
        wait_until(lambda: node.get_json("/v1/groups/lobby")["retained_message_count"] == 0, "the ack")
    assert output_path.read_text() == "* joined lobby\n#1 hello\n"


def count_unread_bytes(descriptor: int) -> int:
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)


# Runs the script of its first argument. Each operation is refused, then takes effect as unknown, and then is answered.
FAULT_INJECTOR = """
import itertools, runpy, sys, listcast

def inject_faults(name):
    method, outcomes = getattr(listcast.Client, name), itertools.cycle(["refused", "unknown", "acknowledged"])

    async def call_method(*arguments, **options):
        if (outcome := next(outcomes)) == "refused":
            raise listcast.RefusedError("unavailable", name)
        result = await method(*arguments, **options)
        if outcome == "unknown" and name not in ("list_members", "subscribe", "describe_group"):
            raise listcast.UnknownOutcomeError("unavailable", name)
        return result

    setattr(listcast.Client, name, call_method)

for name in "list_members subscribe describe_group create_group delete_group replace_admins leave send".split():
    inject_faults(name)
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""


def test_standby_takes_over_although_each_operation_times_out(cluster):
    script, (host_node, node, _) = REPOSITORY / "examples/host-migration/host.py", cluster.storage_nodes
    host_node.run_command("group", "create", "match", "--member", f"self,{node.peer_id}", "--admin", node.peer_id)
    arguments = script, node.data_directory, "match", "--standby"
    with start_process(sys.executable, "-c", FAULT_INJECTOR, *arguments) as standby:
        assert read_lines(standby, 2) == ["sent tick 1", "sent tick 2"]
    assert [member["peer_id"] for member in node.get_json("/v1/groups/match/members")["members"]] == [node.peer_id]


# Runs the script of its first argument. Joins are refused with the code in the second until a deposit is acknowledged.
JOIN_FAULT_INJECTOR = """
import runpy, sys, listcast

join, ack_message, error_codes = listcast.Client.join, listcast.Client.ack_message, [sys.argv.pop(2)]

async def join_group(client, group):
    if error_codes:
        raise listcast.RefusedError(error_codes[0], group)
    return await join(client, group)

def observe_ack(client, event):
    if isinstance(event, listcast.Message):
        client._driver.loop.call_soon(error_codes.clear)
    ack_message(client, event)

listcast.Client.join, listcast.Client.ack_message = join_group, observe_ack
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""


@pytest.mark.parametrize("error_code", ["unavailable", "storage_full"])
def test_consumer_applies_deposits_while_it_retries_a_join(cluster, tmp_path, error_code):
    node, script = cluster.storage_nodes[0], REPOSITORY / "examples/sqlite-consumer/consumer.py"
    node.run_command("group", "create", "january", "--member", "self")
    node.run_command("group", "create", "february", "--open")
    node.run_command("send", "january", '{"account": "a", "amount": 1}')
    arguments = script, error_code, node.data_directory, "january", "february", tmp_path / "ledger.db"
    with start_process(sys.executable, "-c", JOIN_FAULT_INJECTOR, *arguments) as consumer:
        assert read_lines(consumer, 1) == ["applied 1"]
        wait_until(lambda: node.get_json("/v1/groups/february")["member_count"] == 1, "the join")


@pytest.mark.parametrize(("tick_count", "restart_options"), [(1, ["--standby"]), (0, ["--standby"]), (0, [])])
def test_standby_removes_the_host_after_a_crash_during_its_takeover(
    cluster, tick_count: int, restart_options: list[str]
) -> None:
    script, (host_node, node, player_node) = REPOSITORY / "examples/host-migration/host.py", cluster.storage_nodes
    members = ",".join(node.peer_id for node in cluster.storage_nodes)
    host_node.run_command("group", "create", "match", "--member", members, "--admin", node.peer_id)
    host_node.run_command("send", "match", "--lines", input="tick\n" * tick_count)
    arguments = script, node.data_directory, "match"
    crash_injector = """
import os, runpy, sys, listcast
listcast.Client.leave = lambda *_arguments, **_options: os._exit(9)
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""
    assert subprocess.call([sys.executable, "-c", crash_injector, *arguments, "--standby"], timeout=TIMEOUT) == 9
    with start_process(sys.executable, *arguments, *restart_options) as standby:
        assert read_lines(standby, 1) == [f"sent tick {tick_count + 1}"]
    assert [group["name"] for group in node.get_json("/v1/groups")["groups"]] == ["match"]
    peer_ids = {member["peer_id"] for member in node.get_json("/v1/groups/match/members")["members"]}
    assert peer_ids == {node.peer_id, player_node.peer_id}
