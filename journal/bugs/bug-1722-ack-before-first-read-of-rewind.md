# 1722: An ack passes unread messages before a rewound subscription has read one

- **Found by** a tester (a model), with all three libraries, after the fix of 1701.
- **Cause:** The libraries noticed a rewind only at its first delivery.
- **Fix:** They notice it when the subscription starts.
- **Test:** `test_rewind_holds_back_an_ack_before_its_first_message_is_read` in the conformance suite.
