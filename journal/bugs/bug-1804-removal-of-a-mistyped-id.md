# 1804: `peer decommission` and `peer revoke` report success for a mistyped ID

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** With one wrong digit, the command printed `decommissioned ID`, and the intended peer kept its groups.

**Cause.** Neither command looked the ID up.

**Fix.** Both first look for the ID among the live and the absent peers, and say so if it is not there. They still succeed, because a group can list an ID that no node has had, and only a decommission removes it from all groups. The routes and `--json` have no such notice.

**Cost.** One or two further requests per command.

**Test.** tests/access_control/test_unknown_peer_removal.py.
