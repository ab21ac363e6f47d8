# Suspected weaknesses that the manual did not mention

Two more became bugs [830](bugs/bug-830-withdrawn-secret-copies-token.md) and [831](bugs/bug-831-hello-claims-another-key.md).

| Suspicion | Evidence | Decision |
|---|---|---|
| A reverted memory image repeats nonces and call counters | Reading | Outside the fault model. The process has the same state and gets no signal, so it encrypts its first packet before any input can tell it |
| A relay on the API's address can use a client's connection | Real processes: `status` worked through a TCP relay, which saw the answer but not the token | Stated. Only TLS prevents it: see [api-tokens.md](api-tokens.md) |
| Token guesses can be tested offline | Real processes: a node starts with a token of one byte | Stated. Generated tokens have 256 bits |
| A bearer token goes to whatever listens on the port | Reading | Already stated. `curl` and Prometheus have no other scheme |
| The executable's code has a fixed address | `readelf` shows `EXEC` | Stated. It is no vulnerability by itself |
| Advisories of protobuf 2 and fxhash | Reading: raft-rs parses only the `data` of a proposed configuration, and ours is empty in every received or stored entry | Not reachable |
| A pause refuses a send for up to 3.5 s after an overload has ended | Reading | Kept. The refusal has no effect, and a sender could learn more only by adding load |
| Two host names with one hash | | Fixed as bug 226 |
| A learner that rejects every transfer never counts as stalled | Reading: the loop still exists, but only a malformed snapshot part starts it. A full disk counts as stalled | Outside the model, since admitted peers are trusted |
