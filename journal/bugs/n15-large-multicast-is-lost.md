# N15. Where small multicast passes and large does not, nodes hardly catch up, although unicast works

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `NeighbourhoodTest.whereOnlySmallMulticastPassesPhonesTurnToUnicast`
- **Cost:** protocol: a beacon may carry a size; one for each 4,000 bytes of large frames, or in 10 s if there are fewer

**How it showed.** With multicast dropped above 1,280 bytes, a gateway that was 500 messages behind had 31 of them after 180 s.

**Cause.** An empty beacon counted as proof that multicast works, so the unicast peers parted.

**Fix.** A node that multicasts large frames names the largest in a beacon. One that hears six such beacons, and no such frame, takes multicast to be blocked (`LargeFrames`). Padding every trial's beacon would have cost 1,400 bytes each on every network, and nodes that hear each other make no trial. The reproduction passes, in 8 s.

**Review.** Forged reports turned a hall to unicast for five minutes, which is mended: [Y42](y42-forged-report-of-large-frames.md).

**A full channel passed for a limit.** `OverloadTest.soDoesWifi` failed on 2 of 8 seeds, with 3.15 and 3.31 times the messages' bytes on the air where 3 are allowed. The first guess was that lost beacons and trials were taken for blocked multicast.
A trace of one such run showed otherwise: a node heard six reports of large frames that the full channel had dropped, took multicast to be blocked, and made four unicast peers, whose traffic jammed the hall.
The reports went at the next tick, when the queue might have room again. A report now goes straight behind its frame, so a full queue drops both or neither (`largeFramesThatAFullQueueDropsAreNotTakenForALimit`).

| Seeds 1 to 8 | Runs with peers | Airtime | Caught up |
| --- | --- | --- | --- |
| Before | 2 | 2.31 to 3.31 | 51 to 87 s |
| After | 0 | 2.30 to 2.96 | 50 to 74 s |

The worst run that is left, seed 6, makes no peer and was as slow before, so it has another cause, which is not known. A queue that counts bytes could still drop a frame and take its report.
