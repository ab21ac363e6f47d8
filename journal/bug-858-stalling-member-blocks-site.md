# 858: A large site on a busy link does not catch up beside a stalling member (partly fixed)

**Who found it.** The model that fixed [856](bug-856-paused-site-never-catches-up.md), of which this is the rest.

**How it shows.** 20 members share a link that their group fills to 46%, and are paused for 3 to 9 s. One stays stopped for 90% of the time. The median lag was 46 and 58 s after 72 s. Nothing is lost.
995cfca does not catch up either, but lags by only 19 and 31 s. Without the stalling member, the lag fell to 2 to 4 s and then rose again, whereas 995cfca catches up within 32 s. So this is a regression of 846.
At 30% load with the stalling member, 1 of 2 runs failed.

**Causes (from a trace of the primary).**

- Competing answers made single samples of one link differ by a factor of three, which divided the members among all four rate classes. The first to enter a class got a batch alone, so the same messages crossed the link up to seven times. That lowered all rates again. This was the regression, and needs no stalling member.
- Members that are omitted from multicasts learned the last sequence only from reminders. Near the end of their backlog they fetched nothing for 1 to 2 s at a time.

**Fix.** One sample demotes only an outlier: at most three members of its class may be no faster than it. Otherwise it takes three samples of the member, and two of a faster one. Classes of up to three members work as before.
A shared answer that completes a fetch far behind the last sequence comes with a status.

Without the stalling member, the lag now peaks at 13 to 19 s, and was 0, 0, 3, 4 and 9 s after 80 s. Before, it lagged by 24 and 33 s after 80 s.
At a load average of 165 on 32 cores, where sends stalled for 3 s, this case and the scripts of 846 and 856 still failed.

**Tried.**

- With two classes, [846](bug-846-slow-member-delays-fast-members.md) returned in the simulator. With one, its script failed in 2 of 3 runs.
- Requiring three samples for every demotion delayed the catch-up in the script of 846 by 10 to 15 s.

**Cost.** One status per recipient of such an answer. If over three members of a site are slow, the others wait for them for longer.

**Tests.** `single_samples_do_not_divide_a_class` and the two tests after it in `crates/shard/src/service/reconciler/shared_answers.rs`, and
`shared_answer_that_completes_a_fetch_far_behind_the_head_comes_with_a_status` in the shard's `repair.rs` tests.

## What stays open

In 1 of 2 runs with the stalling member, and in 3 of 5 without it, the site stayed 2 to 9 s behind until the end. Probably the resumed multicasts then share the link with answers that bring the same messages.
Without the stalling member, 995cfca caught up in 4 of 4 runs, so a part of the regression remains. The classes stay, because the lag of 846 grew without bound.
Left to try: shared answers in the data lane, as under 995cfca, and no yielding of fetches while answers are shared.
`tests/known_bugs/routes/stalling_member_blocks_site_catch_up.py` is expected to fail.
