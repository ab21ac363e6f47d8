# Bug 816: A replayed hello gets a reply (open)

**Found by.** A model that tested the known limitations on real processes.

**How it shows.** A socket without the secret repeats a captured step 0, and gets a hello of the same size.

**Cause.** A step 0 is the first datagram between two processes, so it cannot contain anything fresh from its receiver.

**Why no fix exists within the other promises.** Compare the replay with a new node behind a NAT that reaches the receiver through a forwarded port.
The receiver gets the same bytes, from an address that the author cannot know, for an address that the receiver does not know. It must answer
the new node, so it answers the replay. The options, by reasoning:

| Option | What it breaks |
|---|---|
| A timestamp | A node with a wrong wall clock could not join, and a prompt replay would still be answered |
| The source or destination address in the MAC | NATs, port mappings and a Kubernetes service as the seed |
| A list of answered hellos | Nothing, but each process still answers the first copy, and later answers show nothing new |

**What was done.** The reply shows what any observed hello shows. It no longer leads to a link: see [bug 831](bug-831-hello-claims-another-key.md).

**Test.** `tests/access_control/test_replayed_hello.py` asserts the limit.
