# 1810: An acknowledged decommission runs again

- **Found by** a tester (a model), with real nodes. A delayed copy of the command decommissioned the peer again after it had returned, which dropped its new backlog.
- **Cause:** The controllers remembered only refusals. They decided each copy of an accepted command anew.
- **Fix:** They also remember the last 4,096 accepted commands. For older results of either kind, they keep the highest forgotten number of each process, and decide nothing at or below it. That also fixes [254](bug-254-refusal-is-evicted-before-its-copy.md).
- **Test:** `late_copy_of_a_command_has_no_effect_however_many_commands_have_followed` in the controller. The tester's script was lost, so the first case was not rerun.
- **Cost:** Protocol version 6, and up to 800 KiB in the controllers' state.
