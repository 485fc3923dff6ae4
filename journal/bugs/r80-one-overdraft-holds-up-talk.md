# R80. One badge could lead a room's time far and then overdraw, and talk waited for the proof of that

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `AllowanceTest.talkDoesNotWaitForTheOverdraftOfABadgeThatHadLedItFar`
- **Cost:** 20 bytes more in a post that names time credits; no change of the rules

**How it showed.** In an attack on [the fix of R4](r4-one-badge-holds-up-talk.md). A badge took the latest time that it could, an honest message passed it, and the badge then overdrew.
The next person to speak did so on a node that knew of the overdraft. A node that did not could not show her message until it had the proof, which can be 16 MB.

**Cause.** An overdraft makes more time free. An author who knew of one therefore named no credits, and so relied on the overdraft without need.

**Fix.** An author proves its time as if nobody were overdrawn, and names the overdrawn badge's credit like any other. A node that knows of the overdraft allows at least as much.
An event that names credits retains them, so later authors hold them too. It relies on an overdraft only when an accomplice has really used that time, which is [R71](r71-talk-waits-for-an-overdrafts-proof.md).
In the venue's own room only a ban retains its credits, since events there name no power.
