"""The SQLite consumer through a restore of its cluster."""

import sqlite3
import sys
from contextlib import closing

from test_examples import read_lines, start_process

from harness import REPOSITORY, start_host_cluster
from test_restores import restart_nodes, restore_image, save_image

DEPOSIT = '{"account": "a", "amount": 1}'


def test_consumer_applies_each_deposit_after_a_restore_and_records_the_gap(tmp_path):
    with start_host_cluster(tmp_path, 3) as cluster:
        sender, member, database_path = cluster.storage_nodes[0], cluster.add_member(), tmp_path / "ledger.db"
        script = REPOSITORY / "examples/sqlite-consumer/consumer.py"
        command = sys.executable, script, member.data_directory, "deposits", database_path
        sender.run_command("group", "create", "deposits", "--member", member.peer_id)
        restart_nodes([*cluster.storage_nodes, member], save_image)
        sender.run_command("send", "deposits", "--timeout=50s", DEPOSIT)
        with start_process(*command) as consumer:
            assert read_lines(consumer, 1) == ["applied 1"]
        restart_nodes([*cluster.storage_nodes, member], restore_image)
        sender.run_command("send", "deposits", "--timeout=50s", DEPOSIT)
        sequence = sender.get_json("/v1/groups/deposits")["last_sequence"]
        with start_process(*command) as consumer:
            assert read_lines(consumer, 1) == [f"applied {sequence}"]
        with closing(sqlite3.connect(database_path)) as database:
            assert list(database.execute("SELECT first_sequence, last_sequence FROM gaps")) == [(2, sequence - 1)]
