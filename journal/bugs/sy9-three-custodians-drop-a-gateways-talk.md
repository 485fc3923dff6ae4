# sy9. Three phones held a lost gateway's talk, and most of it did not arrive

- **Status:** fixed
- **Found by:** an outside test of the core on phones
- **Test:** `DutyToCarryTest`, `OneLossTest`
- **Cost:** that of [sy5](sy5-bystander-calls-it-delivered.md)

**How it showed.** Thirty guests wrote at a gateway with no line, three strangers gave the receipts, and the gateway was destroyed. Two minutes after all three had gone online, the room had a third of the messages.

**Cause.** By reading, that of sy5: each phone took the messages that the other two had receipted for delivered, and told them so. It was not traced apart, and the same fix ends it.

**Fix.** What a phone has receipted for a server stays cargo until a server has signed for it.
