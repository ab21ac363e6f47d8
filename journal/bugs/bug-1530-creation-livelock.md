# 1530: A retained publication to an absent group waits beside plain ones

- **Found by** a tester (a model), with real nodes. The PUBACK took up to 18 s.
- **Cause:** The edge creates the group and sends in two calls. A plain publication between them deleted the empty group.
- **Fix:** An automatic group without a member or a value counts as absent for a plain publication, which is then not logged.
- **Test:** `plain_publication_does_not_delete_a_group_before_its_first_value` in crates/shard/tests/host/retained_values.rs.
- **Cost:** If the edge dies between the two calls, the empty group stays until a device's next leave or removal of a value.
