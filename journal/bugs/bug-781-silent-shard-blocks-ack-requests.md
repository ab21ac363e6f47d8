# Bug 781: The acks for an unavailable shard stopped a library's acks for the others

**Found by.** A model that tested the client libraries.

**How it showed.** A client acknowledged 1,100 groups of unavailable shards, without a subscription. Its later acks for healthy groups were not saved within 35 s in Python and Rust, and after 9 s in TypeScript.

**Cause.** Such acks are requests, with one window of 1,024 for all shards. In Python and Rust, a request that had timed out took its slot again.

**Fix.** The requests are a FIFO queue, and a full window is emptied after 250 ms. Only the node knows the shards, and it limits the requests for a silent one.

**Cost.** Each 1,024 requests for a silent shard that are ahead in the queue delay an ack by 250 ms.

**Test.** `test_unanswered_ack_requests_do_not_hold_back_later_ones` in sdk/conformance.
