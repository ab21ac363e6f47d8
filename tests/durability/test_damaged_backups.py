"""A backup that succeeds can be restored, whatever has happened to the files in its destination."""

from harness import require, wait_until

GROUPS = [f"room-{index}" for index in range(4)]


def invert_bytes(path, byte_count):
    contents = bytearray(path.read_bytes())
    contents[100 : 100 + byte_count] = bytes(byte ^ 0xFF for byte in contents[100 : 100 + byte_count])
    path.write_bytes(contents)


def test_verification_names_each_damaged_file_and_next_backup_replaces_it(start_cluster):
    cluster = start_cluster(1, 1, init_arguments=["--replicas=1", "--shards=2", "--seal-size=1MiB"])
    (node, member), destination = cluster.nodes, cluster.directory / "backups"
    for group in GROUPS:
        member.create_group(group, [member])
    member.save_messages(GROUPS, 500, payload_bytes=4000)
    wait_until(
        lambda: node.get_metric("shard_segments") >= 3 and not node.get_metric("shard_sealing_shards"), "sealing"
    )
    member.save_messages(GROUPS, 5, payload_bytes=4000)
    node.run_command("cluster", "backup", destination)
    segments = sorted(path for path in destination.glob("segments/*") if path.stat().st_size > 10_000)
    require(len(segments) >= 3, f"expected at least 3 segment files, got {segments}")
    row_chunk = max(destination.glob("chunks/*"), key=lambda path: path.stat().st_size)
    # The parity of a segment corrects 10 bytes.
    damaged_byte_counts = {segments[0]: 3001, segments[1]: 10, row_chunk: 1}
    for path, byte_count in damaged_byte_counts.items():
        invert_bytes(path, byte_count)
    segments[2].unlink()

    exit_code, output = node.try_command("cluster", "backup", destination, "--verify")
    assert exit_code == 1 and all(path.name in output for path in [*damaged_byte_counts, segments[2]]), output
    node.run_command("cluster", "backup", destination, "--keep=1")
    node.run_command("cluster", "backup", destination, "--verify")


def test_keep_deletes_temporary_files_of_an_interrupted_backup(start_cluster):
    """A file is written as NAME#1, and then renamed."""
    cluster = start_cluster(1, init_arguments=["--replicas=1"])
    (node,), destination = cluster.nodes, cluster.directory / "backups"
    node.run_command("cluster", "backup", destination)
    for name in [f"chunks/{'a' * 64}#1", "backups/00000002.incomplete#1", "chunks/notes#1"]:
        (destination / name).write_text("payload")
    node.run_command("cluster", "backup", destination, "--keep=1")
    assert [path.name for path in destination.rglob("*#*")] == ["notes#1"]
