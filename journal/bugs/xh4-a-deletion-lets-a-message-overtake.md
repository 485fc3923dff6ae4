# xh4. A deletion let a browser's next message overtake one that waited

- **Status:** fixed
- **Found by:** a review of the fix of [xe3](xe3-a-deletion-waits-behind-a-reply.md), which had caused it. No release had it
- **Test:** `BrowserKeyTest.whatDoesNotWaitLetsNoMessageOvertake`; `roaming.test.ts`, "a draft is asked for after the last message"
- **Cost:** a reaction can count before its author's earlier message shows. While a message waits, a draft reads up to 256 of its device's later deletions and reactions

**How it showed.** Ana's message waited at a host that lacked what it needs. She deleted something there, and wrote again. The second message was shown at once, and the first was later inserted before it.

**Cause.** A deletion does not wait, so it became her latest placed talk. The app named it as the talk to follow, and the host took it for proof that she had given up the message. By reading, a key share or a grant did the same in a sealed room, since the app signs those with no link to what waits.

**Fix.** Only messages and edits stand in line. All other talk goes on a branch of its own, which both sides pass over: the app names its last message or edit, and the host looks for a later *message* before it takes the waiting one for given up. So votes and a chair's marks no longer wait behind her message either, which xe3 had left. A client that names a deletion is treated as one that names nothing.

**What was weighed.** Exempting only deletions of others' posts would have left the bug for moderators, and for key shares. Naming the waiting message in `after` would have made it a need, which no server can release, as it can a link.
