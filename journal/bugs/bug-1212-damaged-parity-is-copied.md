# 1212: Damage to a block's parity was not noticed, and a repair copied it

**Found by.** A model that examined [a failed run of the black-box test](../intermittent-tests-0.6.0.md#two-flipped-bits-in-each-copy-of-a-block).

**How it showed.** Both copies of a sealed segment had the same flipped bit in a block's parity. One further flip in that block of each copy then made the segment unreadable.

**Cause.** A block whose checksum was right counted as intact, whatever its parity. So no scrub repaired the parity, and a holder passed it on with the block.

**Fix.** Each verification also checks and corrects the parity. The copy or the storage's segment then counts as damaged without loss, and is replaced.

**Cost.** One XOR pass over each block that is verified.

**Test.** `a_flipped_bit_in_any_byte_is_corrected` in crates/storage/src/integrity.rs, which had asserted the old behavior.
