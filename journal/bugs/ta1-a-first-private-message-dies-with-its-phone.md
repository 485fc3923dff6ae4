# ta1. A first private message that had reached the home server was lost with its writer's phone

- **Status:** partly fixed
- **Found by:** an outside test of a cluster under faults
- **Test:** `LateKeysTest.aWriterGivesAnInviteeTheKeyOnHearingOfHerDeviceAndMayThenBeLost`
- **Cost:** a grant to an invitee who may never join

**How it showed.** Ana's phone began a direct chat by Bob's id, and posted before it had his enrolment. The phone was lost 20 s later. Bob waited for the key.

**Cause and fix.** Those of [co6](co6-a-late-phones-report-cannot-be-read.md): the writer no longer waits for the join.

**What stays, and why no fix is possible.** The writer's device is lost, with its key, before it has heard of any device of the invitee's, and no other member has the epoch. A badge's public key travels only in its enrolments, so the writer knew no key of hers at all. Whatever it left behind is then as open to any carrier as to her. So either nobody reads the message, or a server can, against the first promise of private talk. Giving every phone every badge's key beforehand would grow with the venue, and would let a copied badge read such talk at any later time.
