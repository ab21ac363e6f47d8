# 1614: A device that unsubscribed right after its acks made its group's receipts unavailable

**Found by.** A tester, which was a model.

**How it showed.** An UNSUBSCRIBE followed the last PUBACK after 50 ms. The receipts of all messages so far then got `invalid_request`.

**Cause.** The edge saves acks after 250 ms, and its leave overtook them. Since [1604](bug-1604-receipts-forget-removed-recipient.md), a dropped membership with an unacknowledged message ends the receipts up to that.

**Fix.** A stream saves its cursor before it leaves.

**Cost.** One more call for such a leave. A message that is saved between the UNSUBSCRIBE and the leave still counts as missed, so in a busy group an UNSUBSCRIBE can still end the earlier receipts.

**Test.** tests/mqtt/test_mqtt_receipts.py.

**The rest.** A stream whose filters have all completed now leaves by a call that first acknowledges the group's last message, which also replaces the call that saved its cursor. That needs protocol version 6, and the connection that saw the filters complete. The test is `message_between_the_last_unsubscribe_and_the_leave_keeps_the_receipts`.
