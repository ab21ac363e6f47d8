"""`cluster backup` exits with 3 only if it has written nothing."""

import shutil

from harness import TIMEOUT, wait_until


def test_backup_whose_token_is_replaced_meanwhile_is_not_refused(start_cluster, tmp_path):
    cluster = start_cluster(1, init_arguments=["--replicas=1", "--shards=1", "--max-payload-bytes=50000"])
    (node,), destination = cluster.nodes, tmp_path / "backups"
    node.create_group("room", [node])
    for _ in range(200):
        node.save_message("room", "x" * 50_000)
    old_token_file = shutil.copy(node.data_directory / "operator.token", tmp_path)
    arguments = ["cluster", "backup", destination, "--max-rate=1MiB"]
    arguments += ["--api", node.api_address, "--token-file", old_token_file]
    backup = cluster.start_process(node.build_command(*arguments))
    wait_until(lambda: any(path.is_file() for path in destination.rglob("*")), "the backup's first file")
    node.kill_process()
    (node.data_directory / "operator.token").unlink()
    node.start()
    assert backup.wait(2 * TIMEOUT) == 1
    assert node.try_command(*arguments)[0] == 3
