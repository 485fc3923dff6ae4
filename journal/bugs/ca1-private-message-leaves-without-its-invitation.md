# ca1. A private message left without its invitation

- **Status:** fixed
- **Found by:** an outside test of what a carrier's receipt leaves out
- **Test:** `OneLossTest`, `OpenInvitationsTest`
- **Cost:** 20 bytes for each inviter in one of 17 posts, while an invitation to a private room is open

**How it showed.** Ana began a direct conversation at a gateway with no line, which was then destroyed. Her next message got a stranger's receipt, and her phone was destroyed. The home server got the message and its key, but no disk had the invitation, so nobody could ever read it.

**Cause.** Receipts, deposits, pledges and servers' signatures all go by an event's needs, and the invitation was none.

**Fix.** A post in a private room names the last open invitation of each inviter in `after` (`OpenInvitations`). That covers other people's invitations, rooms that are not encrypted, and the needs that a browser takes to its next host.

**What was weighed.** Adding the invitations to `Past` changes no event, but a custodian cannot know of an invitation that it lacks, so its plain receipt would still have been wrong. Naming them only in key shares would have missed rooms without keys.

**What is left.** A post has room for 16 names. With more inviters than that, the next posts name the rest.
