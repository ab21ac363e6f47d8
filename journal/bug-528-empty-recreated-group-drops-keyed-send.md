# 528: a group without members that was recreated before the upgrade drops a keyed send

**Found by.** A model that tested the fix of bug 501.

**How it showed.** A history group without members, recreated under 11f5469, acknowledged an equal send under its predecessor's key, and did not save it.

**Cause.** `may_have_inherited_key` requires a member.

**Fix.** None yet. Refusing here too widens bug 527.

**Test.** The script of bug 527, with `--empty`.
