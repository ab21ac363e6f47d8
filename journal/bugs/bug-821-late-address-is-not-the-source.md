# 821: A node that started before its advertised address existed stayed unreachable

**Who found it.** A model, testing the fix of [815](bug-815-reply-source-address.md) on real processes.

**How it showed.** The node answered from the address that its routes prefer, which its peers could not reach, until its next start.

**Cause.** The source address was chosen once, from the interfaces at the start.

**Fix.** It is chosen again whenever the seeds are resolved again: every 2 s while the node is not ready or doubts its reachability. That also covers an address that is removed, or a second one that appears.

**Cost.** One listing of the interfaces each time, with `--advertise` on an unspecified `--listen` address.

**Test.** `source_address_is_chosen_again_with_the_seeds` in `crates/node/src/supervisor.rs`.
