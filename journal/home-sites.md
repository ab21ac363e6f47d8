# Home sites

**Problem.** A hash picked each group's primary. With sites 30, 60 and 80 ms apart, a send in a group whose members share a site crossed the WAN to the primary, then to the write quorum, and back.
