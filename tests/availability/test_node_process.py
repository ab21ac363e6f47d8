"""A node keeps serving and stops in order while calls to the operating system hang or fail."""

import time

from harness import build_shim, poll_until, require, set_disk_fault, wait_until

THREAD_LIMIT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>

/* Gives the EAGAIN of RLIMIT_NPROC, TasksMax and pids.max while the file $FAULT_FILE exists. */
int pthread_create(void *thread, const void *attributes, void *(*body)(void *), void *argument) {
    int (*next)(void *, const void *, void *(*)(void *), void *) = dlsym(RTLD_NEXT, "pthread_create");
    return access(getenv("FAULT_FILE"), F_OK) == 0 ? EAGAIN : next(thread, attributes, body, argument);
}
"""


def test_node_exits_after_sigterm_while_its_writes_hang(start_cluster):
    cluster = start_cluster(3, 1, environment=build_shim(), is_in_memory=True)
    node, (member,) = cluster.storage_nodes[0], cluster.member_nodes
    member.create_group("room", [member])
    set_disk_fault(node, "hung-write")
    require(member.send_message("room", "saved", timeout_ms=30_000)[0] == 200, "the send has failed")
    node.process.terminate()
    # The promised 10 s, and a margin for a loaded machine.
    assert poll_until(lambda: not node.is_running(), 20)


def test_drained_node_exits_while_its_reads_hang(start_cluster):
    arguments = ["--shards=1", "--seal-size=1MiB"]
    cluster = start_cluster(6, 1, init_arguments=arguments, environment=build_shim(), is_in_memory=True)
    (member,) = cluster.member_nodes
    member.create_group("room", [], history_ms=3_600_000)
    member.save_messages(["room"], 400, 4000)
    (holder,) = (node for node in cluster.storage_nodes if not node.get_metric("shard_groups"))
    wait_until(lambda: holder.get_metric("holder_copies") >= 5, "five copies on the holder", 60)
    set_disk_fault(holder, "hung-read")
    # The holder reads each new copy.
    member.save_messages(["room"], 400, 4000)
    wait_until(
        lambda: holder.get_metric("holder_damage_total") or "hang or fail" in holder.log_file.read_text(), "a read", 60
    )
    _, output = holder.try_command("peer", "drain", timeout_s=90)
    require("handing over the roles before stopping" in holder.log_file.read_text(), f"the drain has failed: {output}")
    assert poll_until(lambda: not holder.is_running(), 20)


def test_node_at_its_thread_limit_serves_through_change_of_directory(start_cluster):
    cluster = start_cluster(3, is_in_memory=True)
    node, fault_file = cluster.storage_nodes[2], cluster.directory / "fault"
    node.stop_process()
    node.environment = build_shim(THREAD_LIMIT) | {"FAULT_FILE": str(fault_file)}
    node.start()
    cluster.wait_until_settled()
    fault_file.touch()
    # Longer than the 10 s for which tokio keeps an idle blocking thread.
    time.sleep(30)
    cluster.add_member().create_group("room", [node])
    assert not poll_until(lambda: not node.is_running(), 10)
    assert node.send_message("room", "x")[0] == 200
    assert node.stop_process() == 0
