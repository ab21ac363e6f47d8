# Tests that were first run only with their fixes

Later changes prevent a revert of these fixes. So a model disabled each by an edit, at 995cfca, and ran the test that the bug's file names.

| Bug | Edit | Result |
|---|---|---|
| 105 | Session numbers start at 0 | Fails |
| 117 | The provisional generation is not compared; a sole voter queries no seed | Both tests fail |
| 120 | The wall clock is ignored | Fails |
| 208 | No comparison of imported rows is planned | Fails. The wait for that comparison has no test |
| 209 | An archived member is absent since clock 0 | Fails |
| 317 | A scrub pass takes in newer segments | Fails |
| 323 | The base of a scarce disk is droppable | Fails |
| 324 | The budget is the present capacity | The storage's test fails. The shard's was not run |
| 330 | A copy does not raise the base | Fails |
| 419 | The ack of a membership event confirms no notice | The connection's test fails. The member's were not run |

The test of 313 cannot fail without its fix, which saves CPU time. The guess that caused 414 is deleted, so no small edit restores it.
