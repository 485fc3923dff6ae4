# se2. A person's choices have only one copy

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `AccountReplicationTest.aChoiceOfSomeoneWithOneDeviceIsAtTwoServersAtOnceAndOutlivesTheLossOfEachInTurn`
- **Cost:** gateways hold a share of other people's choices, and each choice crosses a line at once; the messages have a byte more

**How it showed.** Two people with one device each blocked someone. A minute later their hosts lost their stores in turn, with every line up, and both blocks were gone.

**Cause.** Every change of someone with one device waited for five minutes. A home server told a gateway only what that had subscribed to, so its own guests never had a second copy.

**Fix.** Only marks wait. A server with no partner that takes every record gives each person's choices to one gateway, by rendezvous hashing (`CopyHolders`). That is one rule for the only home server, an outage, and a venue with no home server. The copies are offered anew when a gateway comes, goes or reconnects, and a gateway asks its neighbours for a new guest's choices.

**What is left.** A write is confirmed when it is on one disk, as a message is. A server that has no other as a neighbour has the only copy until it has one.
