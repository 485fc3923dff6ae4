# ca4. A carrier held the invitation, and never handed it over

- **Status:** fixed
- **Found by:** an outside test of what a carrier's receipt leaves out
- **Test:** `OneLossTest`
- **Cost:** that of [ca1](ca1-private-message-leaves-without-its-invitation.md)

**How it showed.** As in ca1, but the stranger's phone had copied the invitation. The messages reached a gateway, which signed for them, and the invitation stayed behind with no pledge.

**Cause.** The invitation was no need, so the gateway lacked nothing that it knew of.

**Fix.** It is now a need. The pledge keeps it, the gateway asks for it and does not sign without it, and the carrier [pleads for it](sy5-bystander-calls-it-delivered.md) if the gateway cannot ask her.
