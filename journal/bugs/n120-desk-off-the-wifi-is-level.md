# N120. `venue revoke --history` trusted a server for two minutes after its Wi-Fi had gone

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `VenueCommandTest.norByOneThatHasHeardNobodySinceTheCommandBegan`, `aRevocationSaysWhyAndNamesTheGatewaysThatAreNotHeard`, `HeardFileTest`; `RetirementTest.aKeepRestoresOnlyWhatALossAloneWithdrew`
- **Cost:** The command takes 30 to 95 s, and keeps what the badge writes meanwhile. It can refuse a sound server whose neighbours are silent for a minute. A running node rewrites 8 bytes every 5 s

**How it showed.** With real processes. A desk's Wi-Fi went down, and an attendee wrote 20 messages at the hall's gateway. The command went by the desk without a warning, and withdrew them for good.

**Cause.** It was another hole in the fix of [N7](n7-revoke-trusts-a-node-that-is-behind.md). A node counts as its neighbours all whom it has heard in the last two minutes, so the desk knew of no gap and did not take itself for alone.

**Fix.** A node writes down when it last heard another (`HeardFile`). The command goes only by a node that has heard one after the command began, and that knows of no gap 30 s after that. Nodes send nothing new.

**What is left.** The 30 s are no proof. A node that is just back can miss every digest in that time, or have a busy neighbour that sends none. And as before, a node that hears only its own side of a split knows nothing of the other.

**Since version 3** a revocation by a history says `LOST` unless it is told otherwise, and a server on the other side of the split restores the messages that it had with a `KEEP`. Acts are still withdrawn, since state may not depend on a `KEEP`. So before it waits, the command names the gateways that its node does not hear itself (`GatewaysFile`). For a home server those are the ones that are cut off. A gateway cannot tell which of them the home server hears, so it names those too.

**Since version 3 of the rules** neither loses a lost badge's talk: [the hall's gateway restores](../restoring-talk.md) what it had before the revocation was made (`KeepTest`, with `LOST_BADGE`).
