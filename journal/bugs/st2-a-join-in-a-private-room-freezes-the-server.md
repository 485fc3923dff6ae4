# st2. Each join in a private room of 150 froze its server for 13 s

- **Status:** fixed
- **Found by:** an outside test of crowds and sizes
- **Test:** `LateKeysTest.toFindThatNoMemberOwesAKeyTakesReadsInProportionToTheRoom`
- **Cost:** a node keeps in memory whom each share invites, and which shares each of its granters has written under

**How it showed.** 150 guests joined a sealed room one by one, and each said hello. The whole server then stood still at every join.

**Cause.** Each join made an epoch ([st11](st11-welcomes-spend-a-badge.md)). After each join, every hosted member read and decoded every share of the room, to see whether it owed a grant. All that was one turn of the node's thread.

**Fix.** `KeyNeeds` works out whom each epoch has missed, once for all granters, from the summaries in memory. That is nearly always nobody. A share is read only if something is owed. A grant no longer throws that away, and the node does its other work between two granters.
