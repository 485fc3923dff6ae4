# KB32. A device that had signed out was still given every new key

- **Status:** fixed
- **Found by:** a review of the code
- **Test:** `SignInKeysTest.aDeviceThatHasSignedOutIsGivenNoNewKey`, `PrivateTalkIT.aBrowserThatSignsOutWithNoHostLeavesTheReadersOnceItReachesOne`
- **Cost:** a sign-out is an event of 106 bytes that weighs about 7 kB, so a badge has about 135 rounds of signing in and out, and not 160. Each of the user's sealed rooms makes a new epoch. An earlier release shows the event as the name U+FFFD, unless the user has chosen a name

**How it showed.** The device stayed under "Who can read". A browser had deleted its key, but whoever had copied that read on.

**Cause.** Only the venue's key could end a device.

**Fix.** A device signs [its own end](../../docs/encryption.md#sign-outs), and audiences leave it out. The event needs nothing, so a browser makes it with no host, and keeps it with the logouts that it owes. A host still grants what a hosted device owed, since that may be the only holder.

| Option | Why not |
| --- | --- |
| A revocation that the device signs | It has a cut, which a browser with no host cannot make, and it would withdraw messages that are signed and unsent |
| An event in each sealed room | It misses the rooms to which the user is invited later |
| A second enrolment with a null key, signed at the sign-in | It doubles the weight of a device, and no present device has one |
| A new kind of event | Phones fetch only the profiles and enrolments of those with whom they share a room |

**Its limits.** A browser that signed out under an earlier release has no key left to sign with. A stock client's logout leaves its password good, so that device still reads and is still listed.
