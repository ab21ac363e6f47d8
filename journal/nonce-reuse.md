# A reverted virtual machine repeats its nonces

## Problem

A pair's key lasts as long as both processes, and the nonce is the packet number. A virtual machine that is reverted or cloned with its memory
therefore encrypts other payloads under nonces that it has used. With AES-GCM, an observer of both packets gets the XOR of the payloads, and can
compute the authentication key and forge packets of that pair. Release 0.3.0 only excluded the case from the fault model.

## Options

| Option | Result |
|---|---|
| Random nonces | The process's generator is reverted too, and the kernel's is reseeded only if the hypervisor provides a generation ID. It takes 6 to 12 more bytes and a system call per packet. Not built |
| Detect the revert from a clock, or from a neighbor's ack, and change keys | The guest's clocks may be reverted too, and the first packets leave before any answer. Not built |
| AES-GCM-SIV (RFC 8452) | A repeated nonce reveals only whether two packets are equal. The packet's size stays |

The time to expand the key and seal one packet with 35 bytes of header, in ns. Measured on a shared AMD EPYC with VAES, best of 15 runs of 20,000 packets:

| Payload bytes | 24 | 120 | 400 | 1,350 | 8,100 |
|---|--:|--:|--:|--:|--:|
| AES-GCM of `ring`, as before | 391 | 417 | 381 | 429 | 1,152 |
| AES-GCM-SIV of `aws-lc-rs`, which allocates the key | 270 | 331 | 389 | 555 | 2,263 |
| **The same code through `aws-lc-sys`, with the key on the stack** | 191 | 250 | 312 | 511 | 2,238 |
| AES-GCM-SIV of RustCrypto 0.12 | 1,150 | 1,243 | 1,282 | 2,586 | 12,338 |
| Two passes of `ring`, as a synthetic nonce would need | 520 | 650 | 784 | 2,106 | 10,689 |

The wrong guess was that two passes must cost more. The key is expanded for every packet, and AES-GCM then computes a table of powers that a short packet never repays.
AES-GCM-SIV is faster up to about 900 bytes (interpolated).

The transport's `frame_cost` example, in ns to send and receive one frame. Measured on the same loaded machine, three alternating runs each:

| Frame | Before | After |
|---|---|---|
| 300 bytes, 3,000 neighbors, unacknowledged | 2,071; 2,068; 1,745 | 1,354; 1,705; 1,813 |
| 4,096 bytes, one neighbor, unacknowledged | 4,936; 5,151; 5,978 | 5,793; 5,598; 7,163 |

**Cost.** About 0.1 µs per full datagram on each side, and 1.1 µs per datagram of 8 KB between the processes of one host. AWS-LC has assembly for this cipher only on x86-64.
On ARM it uses the AES instructions through generic code, which was not measured.

## What is still outside the model

The reverted process also repeats the counters of its calls, and as a voter or replica it has forgotten what it confirmed, although it counts as never restarted.
No cipher changes that.

**Test.** `repeated_packet_number_does_not_repeat_the_key_stream` in crates/transport.
