# 858: A large site on a busy link does not catch up beside a stalling member

**Who found it.** The model that fixed [856](bug-856-paused-site-never-catches-up.md), of which this is the rest.

**How it shows.** 20 members share a link that their group fills to 46%, and are paused for 3 to 9 s. One stays stopped for 90% of the time. The median lag was 46 and 58 s after 72 s. Nothing is lost.
995cfca does not catch up either, but lags by only 19 and 31 s. Without the stalling member, the lag fell to 2 to 4 s and then rose again, whereas 995cfca catches up within 32 s. So this is a regression of 846.
At 30% load with the stalling member, 1 of 2 runs failed.

**Causes (from a trace of the primary).**

- Competing answers made single samples of one link differ by a factor of three, which divided the members among all four rate classes. The first to enter a class got a batch alone, so the same messages crossed the link up to seven times. That lowered all rates again. This is the regression, and needs no stalling member.
- Members that are omitted from multicasts learned the last sequence only from reminders. Near the end of their backlog they fetched nothing for 1 to 2 s at a time.

**Tried.**

- With two classes, [846](bug-846-slow-member-delays-fast-members.md) returned in the simulator. With one, its script failed in 2 of 3 runs.
- Requiring three samples for every demotion delayed the catch-up in the script of 846 by 10 to 15 s.
- In 51c425af, one sample demoted a member only if at most three of its class were no faster, and a shared answer that completed a fetch far behind the last sequence came with a status.
  Without the stalling member, the site caught up within 32 to 56 s, instead of lagging by 24 and 33 s after 80 s. Beside it, the others came within 2 to 6 s.
  That commit is reverted, because it caused [863](bug-863-many-slow-members-delay-fast-members.md) and made [864](bug-864-slow-members-stall-unlimited-members.md) more frequent.
  864 is the worse bug: it needs no fault, and affects members with unlimited links.

**Fix.** [One mechanism for catching up](../catch-up.md) has replaced the code above.

**Test.** It is under `tests/catch_up`.
