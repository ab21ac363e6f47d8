# 1564: A QoS 2 publication is saved twice after its group was created again

- **Found by** [the simulator](../mqtt-simulation.md), in 7 of its first 250 seeds with MQTT clients.
- **Cause:** A bridge lowers the Message Expiry Interval of a repetition, and that interval is part of what an idempotency key compares. A send that differs from one to an earlier group of the name counted as new. An automatic group is deleted with its last member.
- **Fix:** For a device, such a send conflicts, as it does in the same group. The connection takes that conflict for a success ([1528](bug-1528-release-order.md)).
- **Test:** `repetition_with_a_lower_expiry_is_not_saved_in_a_later_group` in the scripted simulations.
- **Cost:** A device cannot reuse a key for another message in a later group of the name, which the manual never allowed.
