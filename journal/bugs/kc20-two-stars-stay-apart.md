# KC20. Two stars stay apart while the peer that joins them is off

- **Status:** fixed
- **Found by:** [a seed of the fuzzer](../two-stars.md), and then an outside test of phones as real processes
- **Test:** `NeighbourhoodTest.twoStarsFindEachOtherWhileThePeerThatJoinsThemIsOff`, `NeighbourhoodTest.aLargeStarStaysOneWhileASecondGatewayIsOffAndLosesItsBridgesAfterwards`
- **Cost:** while a configured address is silent, each node of a small star, and one in eight of a large one, probes for two more peers; no change of format

**How it showed.** On a Wi-Fi without multicast, two pairs of phones shared only a gateway. It was switched off, and their views still differed after 270 s.

**Cause.** A node sought nobody while any configured address was a working peer.

**Fix.** Once a configured address has been silent for a minute, a node keeps two more peers. It skips those that its working configured peers have introduced, since they are of its own star.
A spare gateway that is switched off is normal, and must not turn a star of thousands into a mesh. So a node that has been told of six others does this only in one of eight shifts of ten minutes, which its centre's cookie chooses.

| Option | |
| --- | --- |
| Every node seeks | Two more peers for each phone, for as long as any gateway is off |
| Only those with no server among their peers | Two gateways' stars stay apart, and the link does not know who is a server |
| The centre tells its number of peers | Greetings have one size, and an earlier release would no longer be recognised |
| Count the introductions, and take shifts | Chosen |

**What failed.** The first version also bridged for a dead gateway of a long list, which turned `ManyGatewaysTest`'s double star of 73 links into 95. The next in that list stands in already, so those addresses no longer count while one of them works. Without that last condition, a review found, KC20 was back for a list of five.

**What remains.** Where two large stars are joined through only one phone each, they meet only in those phones' shifts. A peer that passes its challenge and still relays nothing is not silent.
