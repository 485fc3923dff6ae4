# K10. A stranger's forged beacons can keep two partitions apart or unseat hubs, and its false time stamps can stall a radio

- **Status:** open
- **Test:** expected to fail: `ForgedBeaconTest.soItDoesThoughAStrangerSaysInTheLeafsNameThatTheyAreOne`, `SpeakerTest.aForgedCountThatCreepsAheadDoesNotMakeAHubSeemBadlyHeard`, `SharedChannelTest.twoPeersInThreeThatKeepChangingAFeignedQueueDoNotStallTheThird`
- **Cost:** none, since nothing was changed
- **Known issue:** Someone in radio range with modified software, and no badge, can keep two groups of phones from joining up, or slow a phone's connections to a crawl, for as long as they keep sending. Nothing is lost or altered, and messages flow again when they stop. Move away, or use a gateway's Wi-Fi.

**How it showed.** [SECURITY.md](../SECURITY.md#forged-beacons) admitted it from a reading of the code. Three tests now show it, each on one node and in virtual time:

| The lie | What the node does |
| --- | --- |
| After each beacon of a leaf of another partition, one in that leaf's name which gives the listener's own partition | It does not take office in two minutes. Without the lie it does |
| Beacons in a hub's name whose frame counter creeps ahead, six at a time | It takes a hub that it hears without loss to deliver 39% |
| Two peers of three feign a queue of 2 s for 25 s in every 30 | While they do, it sends at 2% of what the channel carries |

**Cause.** Only events and receipts are authenticated. The latest beacon under a name replaces the one before, and a node takes the median delay of its last three peers.

**Fix.** No fix was tried for these three. A *steady* false delay is now learnt as a long path ([T1](bug-t1-longer-delay-stops-wifi.md)), and false counts can no longer silence guests for long ([X5](bug-x5-false-counts-mute-guests.md)).

Left to try:

- Let a sighting of another partition stand for a while, whatever later beacons in that name say. A forger could then cause extra hubs, as it can already, but no split.
- Give each connection a least rate of its own while its own peer reports no queue.
- Sign beacons. That costs 64 bytes on each, and does not stop a badge holder.

False stands, routes, listings and recall answers are as [SECURITY.md](../SECURITY.md#not-defended) describes them, and have no test that is expected to fail.
