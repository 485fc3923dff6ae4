# W62. A message that was sent again after a sign-out was shown twice

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `MovingIT.whatIsSentAgainAfterASignOutIsShownOnce`
- **Cost:** none measured

**How it showed.** A message waited at the next gateway, and its writer had signed out and in since. She chose *Send again*. After the heal, the room did not come to show it once.

**Cause.** The deletion of the first copy continued that copy's chain, and so named the old device, but was signed with the new one's key. Every host called it malformed, and the app does not follow up such a deletion.

**Fix.** The deletion continues the chain of the new copy. It thereby also inherits that copy's membership, so a hostile host cannot have the first copy deleted by drafting a second that cites a false one. The test failed before, and passes now.
