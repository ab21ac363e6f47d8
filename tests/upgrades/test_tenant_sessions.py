"""The sessions that 0.5.0 has stored under a name without a prefix stay with their tenants."""

from harness.mqtt import add_edge
from harness.raw_mqtt import PacketType, RawClient, encode_publish


def test_session_of_the_earlier_release_resumes_only_for_its_tenant(start_cluster, find_release):
    cluster = start_cluster(1, init_arguments=["--replicas", "1"], executable=find_release("0.5.0"))
    owner, other, plain = [
        add_edge(cluster, "--mqtt-anonymous", *arguments, is_storage=False)
        for arguments in (["--mqtt-prefix=a/"], ["--mqtt-prefix=b/"], [])
    ]
    client = RawClient(owner, "phone")
    client.subscribe_filters("room/#", "$listcast/gap")
    client.disconnect()
    cluster.upgrade_nodes()
    owner.run_command("cluster", "upgrade", "--activate")
    for edge in (owner, other, plain):
        edge.run_command("namespace", "list")
    for index, intruder in enumerate([other, plain]):
        client = RawClient(intruder, "phone")
        assert not client.is_session_present
        client.subscribe_filters("lobby")
        client.disconnect()
        publisher = RawClient(owner, "publisher")
        publisher.send_packets(encode_publish("room/chat", str(index), qos=1))
        publisher.receive_through(PacketType.PUBACK)
        client = RawClient(owner, "phone")
        assert (client.is_session_present, client.receive_payloads(1)) == (True, [str(index)])
        client.disconnect()
    assert [RawClient(edge, "phone").is_session_present for edge in (other, plain)] == [True, True]
