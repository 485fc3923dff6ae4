# M43. A stranger's forged signatures took the node's time outside their link's share

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `ForgedSignaturesTest`
- **Cost:** a link brings about 250 events for each commit at most, so a large catch-up takes more commits; its speed was not measured

**How it showed.** With a queue full of datagrams of forged revocations, one turn of the node checked 6,144 signatures, and served nobody else meanwhile.

**Cause.** The fix of [X2](x2-costly-frames.md) times the reading of frames. Signatures are checked later, with the commit, so they counted neither towards a link's slice nor towards the age at which its datagrams are dropped.

**Fix.** `Node` charges the link, and the peer, 0.2 ms for each event that a frame brings. A turn now checks 300 at most of the same flood. The charge is a constant, so on a slow phone a slice takes longer than 50 ms.

**Review.** The test fails without the charge. Two shapes got round it, and are mended: [many enrolments of one device](m54-keys-with-one-tag.md), and [events that wait for an enrolment](m57-orphans-are-checked-at-once.md).
