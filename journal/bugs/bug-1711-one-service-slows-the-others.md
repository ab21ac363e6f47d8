# 1711: One service's catch-up slowed the other services of its node

**Who found it.** A model that tested the clients on real processes.

**How it showed.** While one subscriber read a backlog, 500 sends to a group of another prefix took 4 to 5 s instead of 0.1 s.
And beside an idle second subscriber, a live message waited up to 9 s behind the backlog of 8,000 groups.

**Causes.**

1. A sender [pauses a group while its own subscriber falls behind](../flow-control.md#design). The core decided that from one flag for all workers, so it paused every group of which the peer was a member.
2. While any other worker has room, the groups of a full worker are paused one by one, and they resumed in one queue. That bypassed the member's rule that live groups get half of the turns.

**Fix.** The member decides the pause, and asks the sink about the group's own worker. The flag between the threads is gone.
The member also tells the sink once per pause that a group has a live message, and such groups get half of each turn of resumptions.

**Cost.** None while no subscriber falls behind. A live message that has to be fetched still waits with the backlog, as it does with one subscriber.

**Tests.** tests/catch_up/test_backlog_beside_senders.py and test_backlog_beside_subscribers.py, and `live_message_overtakes_the_backlog_beside_an_idle_service` in crates/connection/tests/dispatcher/prefixes.rs.
