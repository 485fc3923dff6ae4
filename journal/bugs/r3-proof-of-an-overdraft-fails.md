# R3. The proof of an overdraft could fail for ever, so that two nodes differed for good

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `HeldUpTalkTest.aGatewayLearnsOfAnOverdraftThoughItHoldsAnEventWithTheHintOfOneInTheProof`, `HeldUpTalkTest.aGatewayLearnsOfAnOverdraftThoughNobodyElseHoldsItsEventWithThatHint`
- **Cost:** every fourth pass over a proof sends its events, up to an allowance, where the others send only their hints

**How it showed.** Two hours and a restart after it met the home server, a gateway still showed a flooder's messages, and none of an honest member's.

**Cause.** A proof is exact to one event, and was offered by 4-byte hints. A node that held another event with one of those hints never asked for it, and stayed just under the limit. With 40,000 events in a proof and 200,000 in a store, that happens by chance.

**Fix.** A node that offers a proof sends unasked those of its events whose hint it knows to be shared. That covers chance, since the other event is then an ordinary one, which it holds too.
A flooder can instead give the other event to the asker alone. So every fourth pass sends all the events. The reproduction passes. Its case of 40,000 messages was not run again.

**Review.** Connections that keep breaking got round the fourth pass: [M59](m59-proof-restarts-with-each-connection.md), which is mended.
