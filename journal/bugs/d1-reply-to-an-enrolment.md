# D1. One reply stopped the node on every Android phone in the room

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `MessageNoticesTest.tellsOfAMentionThatRepliesToAnOverdrawnBadgesEnrolment`, `ReadersTest`
- **Cost:** none measured

**How it showed.** Once anybody was banned from the venue, a reply to that user's enrolment was accepted, since its target was void. Each phone in the room then
showed "Harbor cannot run".

**Cause.** `Mailbox.isAnswer` took the target for a room event, and the exception passed through `Replica.announce`.

**Fix.** It compares the author in the target's id. And a listener's fault no longer stops a node: see R1.

`HostileNoticesTest`, a fuzzer, finds the bug in the old code. The reproduction fails as it is written, before it reaches the phone: a ban from the venue no longer makes an enrolment void, and the attacker's own node refuses the reply with 403. So the test uses an overdraft, which still makes one void.

**Review.** With the fix taken out of today's code, the fuzzer passed: since a ban no longer makes an enrolment void, chance did not find the case. `HostileEvents` now ends by aiming replies, threads, reactions and redactions at each kind of event of each badge that is shut out, and finds it again.
