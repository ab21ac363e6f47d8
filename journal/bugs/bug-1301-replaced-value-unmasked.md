# 1301: A member's node or an edge delivers a deleted value once its key has been replaced

- **Found by** four testers (models), with real nodes. A slow subscriber or device got the payload up to 18 s after the deletion's answer.
- **Cause:** The node kept the payload, and masked it at delivery by the list in its newest status. The shard dropped the tombstone of a replaced value at the next trim, so the next status lacked it. If the key was replaced before the notice, no status listed it.
- **Fix:** The member erases the payload when it adopts the status, and the shard keeps the tombstone until everybody has acknowledged its sequence. See [the notices](../deletion-notices.md).
- **Test:** `deleted_payload_stays_erased_if_it_arrives_late_or_a_later_status_omits_it` in the member, `status_lists_a_replaced_value_as_deleted_until_its_sequence_is_acknowledged` in the shard, and two scripted simulations with mutants. The random runs missed it, because they delete only in a group without keys, and did not check deliveries.
- **Cost:** Protocol version 6. A tombstone of about 32 bytes lasts as long as the slowest member's backlog. A deletion in the spool costs a fetch of 64 KiB.
