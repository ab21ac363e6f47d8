# 819: A lagging member on a slow link kept a healthy one from catching up

**Who found it.** A model, testing the fix of [803](bug-803-members-never-catch-up.md) on real processes. That fix had caused it.

**How it showed.** Beside one member on a slow link, the lag of a member on a fast link grew for good.

**Cause.** The rearmost members' credit stopped at zero, so a batch that exceeded it by seconds was forgiven. Turns alternated one to one, and the fast member got the slow one's rate.

**Fix.** The credit may be negative, and the other members get a third of the overdraft before the next batch of the rearmost.

**Cost.** None.

**Test.** `time_is_divided_three_to_one_whichever_member_is_slow` in `crates/shard/src/service/reconciler/shared_answers.rs`. Without the fix, the fast member gets 1 s of 400.
