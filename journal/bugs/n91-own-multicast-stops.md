# N91. When one node's multicast stops being forwarded, its messages wait for minutes although unicast works

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `NeighbourhoodTest.aNodeWhoseMulticastStopsBeingForwardedGetsAPeerOnceItTalks`, `whereMulticastWorksTalkersCheckItCheaplyAndMakeNoPeers`
- **Cost:** an ask and its answer, 124 bytes, every 10 s for each gateway that keeps multicasting, and about every 5 s for all such phones together, in a venue whose gateways' addresses are configured

**How it showed.** After four minutes of working multicast, a bridge stopped forwarding one node's. The messages of a phone then took 61 and 223 s, and those of a gateway 52 and 73 s.

**Cause.** While multicast works, a phone asks its gateway ever more rarely, down to every eight minutes. Only a node that heard nobody cut that rest short, and here all still heard somebody.

**Fix.** A node that keeps multicasting asks whether it is heard (`MulticastCheck`): a configured address if it has one, and otherwise the last node that it heard. Shorter rests would have cost every silent phone. The reproductions now take 21 and 11 s. Venues without configured addresses are [N93](n93-own-multicast-stops-without-addresses.md).

**Review.** At first every phone checked every 10 s. On a full channel all repeat themselves, and with the check on in `OverloadTest`, a hall of 40 did not recover. Now a phone waits 5 s for each talker that it hears, and that hall catches up within its limit, though on 7.8 times its messages' bytes, where it needs under 6 without the check. The lab configures no addresses where multicast works, so its gates do not count this cost. In a busy hall, a phone that has just checked is slower to notice.
