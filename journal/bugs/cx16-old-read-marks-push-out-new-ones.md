# cx16. Old read marks push out new ones

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `OwnRecordTest.oldMarksThatComeBackPushOutNoNewOnes`
- **Cost:** none

**How it showed.** When a gateway came back with the first day's marks, the home server dropped those of the second.

**Cause.** The rooms that were merged longest ago went first.

**Fix.** The rooms with the oldest `upTo` go first, which is the same on every node. The room that a client has just written is spared, so that what is confirmed can be read back.
