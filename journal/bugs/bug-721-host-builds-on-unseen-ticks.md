# Bug 721: The host migration example built on ticks that it had not seen

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** A standby whose node was paused had seen 58 ticks, and sent tick 116.

**Cause.** It took `expected_sequence` from the group's summary, for which the condition always holds.

**Fix.** A host reads its subscription up to the group's last sequence before its first tick, and takes `expected_sequence` from the last tick that it has read. It exits at a gap.

**Cost.** None.

**Test.** `test_host_reads_every_tick_before_it_sends_one` in examples.
