"""A namespace with a site has its primaries there, and its groups survive the loss of that site."""

import asyncio

from harness.links import delay_sites
from harness.polling import poll_until_async

SITES = ["a", "b", "c"]
ROUND_TRIPS_S = {("a", "b"): 0.030, ("a", "c"): 0.060, ("b", "c"): 0.080}
GROUPS = [f"games/{index}" for index in range(40)]


async def run_command(application, *arguments):
    return await asyncio.to_thread(application.node.try_command, *arguments)


async def are_saved_by(primaries, sender):
    """Returns whether `primaries` save one message of `sender` to each group."""

    def count_sends():
        return sum(primary.node.get_metric("shard_send_total") for primary in primaries)

    old_count = await asyncio.to_thread(count_sends)
    await asyncio.gather(*(sender.save_messages(group, 1) for group in GROUPS))
    return await asyncio.to_thread(count_sends) - old_count == len(GROUPS)


async def assert_saved_by(primaries, sender):
    async with asyncio.timeout(90):
        while not await are_saved_by(primaries, sender):
            await asyncio.sleep(0.5)


async def test_groups_survive_their_home_site_and_their_primaries_return(routed_traffic):
    """The home is the farthest site, which would otherwise lead no shard. The backlog is sealed."""
    cluster = routed_traffic.cluster
    cluster.init_arguments += ["--shards", "4", "--seal-size", "1MiB"]
    storage = [(await routed_traffic.start_nodes(1, site=site))[0] for site in 2 * SITES]
    operator, _, player = members = [(await routed_traffic.start_members(1, site=site))[0] for site in SITES]
    home_storage = storage[2::3]
    await asyncio.to_thread(cluster.wait_until_settled)
    with delay_sites(dict(zip(cluster.nodes, 3 * SITES, strict=True)), ROUND_TRIPS_S):
        await operator.create_group("chat/lobby", members)
        for arguments, expected in [(["chat/", "--site", "c"], "a group has it"), (["games/", "--site", "d"], '"d"')]:
            exit_code, output = await run_command(operator, "namespace", "create", *arguments)
            assert exit_code != 0 and expected in output, output
        exit_code, output = await run_command(operator, "namespace", "create", "games/", "--site", "c")
        assert exit_code == 0 and '"c"' in output, output
        await asyncio.gather(*(player.create_group(group, members) for group in GROUPS))
        await assert_saved_by(home_storage, player)

        cluster.kill_nodes(application.node for application in [*home_storage, player])
        await assert_saved_by([application for application in storage if application not in home_storage], operator)
        for _ in range(10):
            await asyncio.gather(*(operator.save_messages(group, 1) for group in GROUPS))
        await asyncio.to_thread(cluster.start_nodes, [application.node for application in [*home_storage, player]])
        await assert_saved_by(home_storage, operator)

        assert (await run_command(operator, "namespace", "delete", "games/"))[0] == 0
        assert await are_saved_by(storage, operator)
        page = await asyncio.to_thread(operator.node.get_json, "/v1/groups?prefix=games/")
        assert [group["name"] for group in page["groups"]] == sorted(GROUPS)
        members_by_group = dict.fromkeys(GROUPS, members)
        await poll_until_async(lambda: not routed_traffic.list_violations(members_by_group), 60)
        assert routed_traffic.list_violations(members_by_group) == []
