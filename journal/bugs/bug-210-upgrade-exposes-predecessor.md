# Bug 210: The upgrade exposed a predecessor's messages

**Found by.** Two models, which tested the copies and the public documents.

**How it showed.** Under 0.1.0, a group was deleted while a member was owed messages, and another peer created the name again. After the upgrade, that peer
could read and purge them.

**Cause.** The conversion created no `Predecessor`, and 0.1.0 kept no record of a deletion.

**Fix.** A deletion ends every membership. So the conversion takes the last leave that no other membership spans for one, and gives the messages up to it a
predecessor without admins.

**Cost.** A group whose members had all left looks the same. Its admins cannot read or purge the messages from before that, which 0.1.0 did not allow either;
`operator.token` can. A retry under the key of such a message is refused instead of acknowledged.

**Test.** `messages_from_before_a_possible_deletion_belong_to_a_predecessor` in crates/shard.
