# K9. The fuzzer's extras were in no test, and four known seeds failed with them

- **Status:** partly fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `ExtrasTest`, `RecoveryTest.aModeratorWhoRestartedBansWithinTheBoundThoughOlderEventsKeepComing`, `StoreAgeTest`, `LosslessConnectionTest`, `StrainedConnectionsTest.pocketedPhonesGetABacklogWithinTenMinutesOnAThinLossyChannel`, `ExtrasTest.aFloorWithWalkersAndPocketsFallsQuiet`; expected to fail: `ExtrasTest.aCrowdOnAThinChannelGetsALargeBacklogWithinTenMinutes`
- **Cost:** one unsynced write to `keys/order` for each commit that stores an event. An event that a busy peer had no room for is sent to it again after up to a minute, where it was 10 s
- **Known issue:** On a slow, lossy channel that many pocketed phones share, a very large backlog can take half an hour to reach everyone. Two pocketed phones at the very edge of each other's range can use about a kilobyte of air a second while nobody talks. After a restart, a ban, kick or demotion is refused as "catching up" while older events keep arriving, for 150 s at most: try it again.

**How it showed.** Four seeds of `lab fuzz` broke a promise, with extras that no test drew.

| Seed and extras | Then | Now |
| --- | --- | --- |
| 923820, `connections,walkers,pockets` | Too much traffic when idle | The same, on about one draw of its losses in three: see "A connection at the edge of its range" |
| 923929, the same and `filtered_wifi` | A promotion had no answer for 15 s | Passes: a promotion no longer waits |
| 104, `overload` | A demotion had none, and two messages waited behind it | Passes. It was not traced |
| 62, all | Messages undelivered ten minutes after healing | The same. Lengthened, it loses nothing, and agrees 28 minutes after the last step |

**Cause.** In 923929 and 104 the node has just restarted, and is wiped or destroyed 16 s after the request. By reading, `Readiness` holds the request because events from before the start keep coming. The node could not tell a restart from an old disk, after which a cut would withdraw what its user had seen.
In 62, 258 kB of text must reach 41 phones on a channel of 128 kbit/s with 27% loss, and each pocketed phone needs its own copy. Twenty copies would fill that channel for about the ten minutes that the fuzzer allows. In a small venue like it, with 12 phones on 32 kbit/s, over half of all that went over the connections was a second copy.
A connection took up to 512 frames, which then waited for minutes while sync thought them sent. So requests were repeated and answered again, insistent ones twice over.

**Fix.** `ExtrasTest` now simulates a few seeds of each extra alone, of all together, and of the new `lab fuzz --endless`. That generator fails 4 of its first 30 seeds on the code before these fixes, and none with them.
Of seeds 31 to 150, only 106 fails. Its members show all their messages in time, but three minutes after the talk has ended, the phones still lack events of rooms that they have not joined, which the audit counts. It passes now that [Y80](y80-backlog-has-no-connections.md) to Y83 are mended.

**A ban after a restart.** A node now keeps the number of its events beside its keys, with that file's inode and time of writing (`StoreAge`). If they show an old store or a copied folder, a ban, kick or demotion waits while earlier events keep coming, and a second restart does not end that.
Otherwise it waits for 150 s at most. It cannot do without the wait, since [a node that starts from a snapshot](n54-snapshot-passes-for-a-restart.md) is in the very state of one that was only stopped.

**Second copies.** Sync now hands a connection a frame only while at most 1,000 bytes wait there, and does not send an event again that may still be on its way (`LosslessConnectionTest`).
The small venue then catches up in 535 to 595 s on five seeds of six, and not within 600 s on the other, nor on the test's.

About 40% of what the connections carry is still needless: a phone asks other peers for what its feeder has queued, and the feeder is not told. These were tried, alone and together, and none kept six seeds well under 600 s:
naming such events to the feeder on a full channel, answering requests through the paced queue, waiting 20 s before asking again, and a shorter queue in the link.

**Hidden senders.** A trace of the air showed a larger cause. Two groups at opposite edges of the venue each fill the channel around them, and see a queue of a few seconds.
The five phones between them hear both, and their queue grows to 50 s. Their connections time out, so do their dials, and they are cut off for four minutes. One of them holds a third of the talk.
Catching up takes 534 to 691 s on eight seeds, of which four miss, so the test now runs up to 16. These were tried on those eight, and with each at least three still missed:
following the time stamp past its wrap, taking no delay for the path's, pacing all answers, fewer insistent requests, three times the patience for greetings, and pausing all connections when one has timed out.

**Long answers.** A jam at the peer's end shows in no delay at the sender, and a parcel counted as sent from when it was packed. So whole parcels went twice over one connection.
An event now counts as on its way for up to a minute, according to what the connection has lately taken, and from the end of its parcel. With that and [Y93](y93-summit-on-connections-ends-unfinished.md), the small venue passes its 16 seeds and 24 more, in 539 s on average instead of 610.
Asking only the feeder while it is sending, answering live requests at the channel's rate, and sending no parcels on a full channel each gained nothing.
Seed 62 is no quicker. Its channel is full throughout, and a copy for each of its 41 phones would take 15 minutes even without headers. To meet ten, the broadcasts would have to bring it to all who listen.

**A connection at the edge of its range.** In 923820 two pocketed phones kept a connection at 15.25 m, where the radio reaches 15.32 m and so sends each frame about 50 times. Only listeners give up such a connection.
When any phone did so after 400 s without sighting the other end, that floor carried 430 bytes a second instead of 1,168. But groups were then cut off from each other ([Y101](y101-spare-connections-are-given-up.md)), so that change was undone.

Left to try: let a jammed phone say so in its advertisement, which needs no connection, so that those around it leave it air.

**Review.** Seeds 104 and 923929 pass, and 62 still fails. A small venue like that of seed 62, with 12 phones on 32 kbit/s, catches up in 741 s where the copies need about 280 s. Of fresh seeds, 100 plain ones passed, and 60 with every extra but overload. Of `--endless` seeds 770001 to 770043, two failed: 770014 is [Y40](y40-jitter-stalls-a-gateways-connections.md), and 770023 ends like 106. Two old stores got round the wait of a ban: [N50](n50-old-store-bans-before-it-hears.md) and [N54](n54-snapshot-passes-for-a-restart.md).
