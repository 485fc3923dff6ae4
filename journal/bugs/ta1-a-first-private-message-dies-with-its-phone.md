# ta1. A first private message that had reached the home server was lost with its writer's phone

- **Status:** fixed
- **Found by:** an outside test of a cluster under faults
- **Test:** `LateKeysTest.aWriterGivesAnInviteeTheKeyOnHearingOfHerDeviceAndMayThenBeLost`, `KeyMarksTest`, `PrivateTalkIT.aMessageToSomeoneWhoHasNotSignedInIsOnlyInThisBrowserUntilSheHas`
- **Cost:** a grant to an invitee who may never join

**How it showed.** Ana's phone began a direct chat by Bob's id, and posted before it had his enrolment. The phone was lost 20 s later. Bob waited for the key.

**Cause and fix.** Those of [co6](co6-a-late-phones-report-cannot-be-read.md): the writer no longer waits for the join.

**Why the message cannot be saved.** The writer's device is lost, with its key, before it has heard of any device of the invitee's, and no other member has the epoch. A badge's public key travels only in its enrolments, so the writer knew no key of hers at all. Whatever it left behind is then as open to any carrier as to her. So either nobody reads the message, or a server can, against the first promise of private talk. Giving every phone every badge's key beforehand would grow with the venue, and would let a copied badge read such talk at any later time.

**The second fix.** What was wrong is the mark, which said that the message was safe. A post's mark is now never further than its key's (`KeyMarks`), as with a file. That concerns only an epoch that names invitees and lists no other device. A room in which someone writes to herself is left alone, since its marks would never move.

| Option | Why not |
| --- | --- |
| Hold the stored state back | The message would be offered for custody again and again |
| Count such messages in the node's backlog, as files are | An organiser waits for the backlog to end, and an invitee may never come |
| Let the browser note which of its epochs are lone, and which grants it has signed | A page that closed between a grant and its note would warn for good, and the rule would be written twice. Every host computes it from the events, also in its answer to an upload. The browser only chooses the words |
