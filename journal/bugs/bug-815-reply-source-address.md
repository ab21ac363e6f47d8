# 815: A node on 0.0.0.0 answered from another address than it advertised

**Who found it.** A model, testing hosts with two addresses on real processes.

**How it showed.** The route preferred an address that the other nodes could not reach, and they waited for admission without end.

**Cause.** No datagram named its source address.

**Fix.** If `--advertise` names one of several addresses of the machine, and the socket is bound to all, each datagram has that source.

**Cost.** Such a node makes one system call per destination instead of one per 16. `--listen` with the same address avoids that.

**Test.** `datagrams_have_the_chosen_source_address` in `crates/node/src/socket.rs` fails if the socket ignores the address. It passed when no address was chosen at all, which `tests/availability/test_source_addresses.py` now catches.
