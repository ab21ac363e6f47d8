# 863: More than three slow members keep the fast members of their site behind

**Who found it.** A model that tested the partial fix of [858](bug-858-stalling-member-blocks-site.md), 51c425af, of which this is a regression.

**How it showed.** A group of 5.5 Mbit/s has four members with 20 Mbit/s each and six with 0.6 to 2.2 Mbit/s each, in one site.
After two pauses of 3 s, the fast members still lagged by 11 to 50 s a minute later, in 4 of 4 runs. 809a542 passed 4 of 4.

**Cause (from the code).** With over three slow readers, `classify_rate` demoted one only after three samples of it and two of a fast reader.
A sample needs 1 s of fetch time, and the fast readers mostly waited for the slow readers' turns.

**Fix.** 51c425af is reverted. No other fix was tried.

**Cost.** 858 is again as it was before that commit.

**Test.** None was added. After the revert, the scenario passed in 3 of 3 runs, with peak lags of 14 to 21 s.
