# 528: a group without members that was recreated before the upgrade drops a keyed send

**Found by.** A model that tested the fix of bug 501.

**How it showed.** A history group without members, recreated under 11f5469, acknowledged an equal send under its predecessor's key, and did not save it.

**Cause.** The fix of bug 501 doubted a key only if the group had a member.

**Fix.** That of bug 527: an ack needs a proof that the key is the present group's. This send now ends as unknown.

**Test.** That of bug 527. The finder's script was run on real processes before and after.
