# Overflow checks in release builds

## Problem

An integer that wraps silently can become a wrong answer, and only test builds checked for that. Release builds were to check too, unless that costs over 2%.

## Measurements

Measured on virtual machines with 32 cores, with thin link-time optimization and every delivery checked. Semicolons separate alternating runs.

| Run | Without | With |
|---|---|---|
| Five saturated nodes with `--threads=never` at 9b7fa520, µs per send | 52; 51; 53 | 48; 49; 49 |
| The same, with [the later changes](loaded-heap.md), on another machine | 52; 50; 58 | 57; 53; 54 |
| Five nodes at 200,000 sends/s, cores | 14.07; 14.21; 14.17 | 14.10; 14.25; 14.30 |
| 300 nodes on four cores at 1,000 sends/s, µs per send | 1,796; 1,656; 1,896 | 1,525; 1,490; 1,718 |

The last row took 1,651; 1,634; 1,834 µs at 9739ce6a, before those changes. So they seem to cost 1 to 9% without the checks, and to save 6 to 9% with them.
A sparse node runs one further addition per iteration. The layout of the code is the suspect, which was not examined.

## Decision

The checks are cheap enough for release builds. The medians differ by −7%, +5%, +0.6% and −15%, so they show no consistent cost. These runs cannot resolve 2%.

They apply only to the project's own crates, because [a dependency panicked](bugs/bug-1557-small-packet-size-panics.md) with them. The figures above had them in all crates.
