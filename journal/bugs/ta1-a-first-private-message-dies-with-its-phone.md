# ta1. A first private message that had reached the home server was lost with its writer's phone

- **Status:** partly fixed
- **Found by:** an outside test of a cluster under faults
- **Test:** `LateKeysTest.aWriterGivesAnInviteeTheKeyOnHearingOfHerDeviceAndMayThenBeLost`
- **Cost:** a grant to an invitee who may never join

**How it showed.** Ana's phone began a direct chat by Bob's id, and posted before it had his enrolment. The phone was lost 20 s later. Bob waited for the key.

**Cause and fix.** Those of [co6](co6-a-late-phones-report-cannot-be-read.md): the writer no longer waits for the join.

**What stays.** If the invitee has no device at all until the writer's is lost, nothing exists that the key could be sealed to but her badge. The message's mark does not say so.
