# 1026: A few members are admitted late after a restart under packet loss (open)

- **Found by** a tester (a model), with real nodes. After a restart of 270 nodes under 20% packet loss, 1 to 5 members needed 25 to over 50 s for their admission, beside an idle leader. The median was 1.5 s. With 10% loss the last needed 3 to 21 s, and with 250 nodes under 20% it needed 8 to 16 s. Nothing was lost.
- **It is more frequent than in 0.5.0:** over 25 s in 7 of 7 restarts, against 1 of 6.
- **Cause,** read but not traced: From 256 peers on, `get_max_retry_delay` in crates/cluster/src/admission.rs takes any silence after a redirect for overload, and backs off to 30 s. An attempt has one recipient and one hello.
- **Why it is open:** No fix was built. That backoff protects the leader in the restart of a large fleet, so a shorter one needs a measurement there.
- **Test:** None, because it needs over 256 nodes. To reproduce it, start 6 storage nodes and 264 members, drop 20% of the datagrams, kill and start all nodes, and poll their readiness.
