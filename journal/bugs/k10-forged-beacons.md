# K10. A stranger's trickle of forged frames could keep two groups of phones apart, or unseat a hub

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BlockadeTest`, `ForgedBeaconTest.soItDoesThoughAStrangerSaysInTheLeafsNameThatTheyAreOne`, `HubRecordTest.aForgedCountThatCreepsAheadDoesNotMakeAHubSeemBadlyHeard`
- **Cost:** up to five more beacons from a leaf through which old events have reached its hub, and a digest in the rare beacons of leaves that hear another hub's leaves; no change of format

**How it showed.** [SECURITY.md](../../SECURITY.md#forged-beacons) admitted it from a reading of the code. `Blockade` now runs an attack of two frames a second for five minutes on twelve phones, while they talk and three of them restart, lose a disk or pause.
The lab's attacks on sync, and 13 new ones, were run on up to seven kinds of venue. All held but one: two cells that come to touch through one leaf of each.
There, forged beacons held talk back for minutes, and so did most attacks that use made-up names. With the latter, views still differed 210 s after the attack had ended.

**Cause.** Only an election joined two such groups, and it rests on beacons alone.

- The latest beacon in a name replaced the one before, so a forger could take back a leaf's word that it is of another partition.
- A hub's frame counter was believed in small steps, and the true count was then ignored as a leap. The hub seemed to be heard badly.
- False hubs and landmarks make the gap seem bridged. Honest hubs repeat those, so no rule about beacons alone can tell.
- Leaves share one budget of beacons. Made-up names swelled the crowd for ten minutes, and the two leaves all but stopped sending any.

**Fix.** A stranger can add frames but remove none, so the way across now depends on nothing that a frame can switch off.

- A leaf whose hub has had to fetch old events from it sends its digest after 10 s, and then at growing gaps (`Border`). The leaf on the other side compares with it, and each hub then fetches more. No election is needed.
  While beacons are rare, a leaf that hears another hub's leaves puts its digest in each. In silence it also heeds other hubs' digests for 20 s in every four minutes, whatever partition they name.
- Once a leaf has been silent for five minutes, names that have signed nothing add at most five minutes to its mean gap.
- A count that goes back undoes the losses that were counted ahead of it, and no more are counted for 20 s.
- In a small crowd, a leaf of another partition is believed to have joined this one only once in 30 s.

While a forger prevents the election, nine messages in ten now cross within 25 to 75 s. A minute after it stops they are as quick as in peace. If neither leaf says anything, the first contact waits for a digest in one of their beacons, which takes some minutes, and longer in a large crowd.

## Each item that SECURITY.md does not defend

An item is a bug if a node stays stuck after the attack, or a trickle stops delivery for good. The runs had one seed, and the venues were one cell, two cells with a doorway, two that touch through leaves, a ring of connections, Android's radio with pockets, and Wi-Fi with and without multicast.

| Item | The lab's attacks | Verdict |
| --- | --- | --- |
| Forged counter, office, crowd, landmarks, partition | `miscount`, `depose`, `outrank`, `haunt`, `bridge`, `unite`, `disown`, `scramble` | Was this bug, where two leaves are the only link. Elsewhere a p90 of 14 s at worst |
| Forged orphans, objectors, distant leaves; round trips | `plead`, `round_trip` | Costs air, under 100 bytes a second three minutes later. Talk is in time |
| A false hub, in its first seconds | `hub` | Delay only |
| A false hub that does some real work | `HostileNeighboursTest` | Relays that keep back one phone's talk only delay it. They did not also claim to hold it |
| "Still catching up"; false listings; a slow catch-up | `summary`, `have`, `listing`, `sketch`, `hide`, `usurp`, `encore`, `taint`, `parcel`, `shortage` | The wiped phone caught up while the attack went on. Between two leaves, `sketch` made some messages wait over four minutes |
| A forged answer to recall | `recalled` | The restarted and the wiped phone posted during the attack, and nothing was lost. `BoundedWaitTest` forges answers to nodes with old and lost stores too: the bound and the order hold |
| Forged congestion | `pulse`, `pong`, `backlog` | Delay only, and it ends with the attack |
| False routes | `lure`, `unseat`, `flap`, `gaps` | Talk is in time during and after. One that relays all but one phone's talk only delays it (`HostileNeighboursTest`); one that also lies about routes was not run |
| False stands | `well`, `greed` | Talk is in time during and after. A well that relays other rooms was not run |
| Feigned sleep; spoiled tours | `asleep`, `tour` | Talk is in time. The history was too short for a long tour |
| Probes that hide a node | a test of the local network | A bug: [Y61](y61-probes-hide-a-node.md) |
| Forged reports of large frames, and of a full disk | tests of their own | Were bugs: [Y42](y42-forged-report-of-large-frames.md), [Y43](y43-forged-storage-claim-lasts.md) |
| False time stamps on connections | a model of one channel | [A bug of its own](k10-false-time-stamps.md) |
| Crowding out Bluetooth neighbours | `HostileNeighboursTest` | Partly fixed: [N55](n55-false-listeners-keep-phones-apart.md) |
| Jamming; CPU and battery; many peers at once | none | No trickle, and nothing is left when it ends |
| Similar names, false times, two events with one id | none | These stop no delivery |

**Review.** 52 random pairs of cells that touch through two leaves were simulated, with 6 to 60 phones, one of 14 attacks at 0.5 to 10 frames a second, restarts and full disks. One still had different views 210 s after the attack: see [X40](x40-made-up-crowd-outlasts-its-forger.md). Of the 20 that were also run before the fix, two had failed.
