# P5 (Y7). A gateway or home server with a full disk is still relied on, so phones that could reach each other do not

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `FailingNeighbourTest`
- **Cost:** protocol: a new item, `Storage`; one more ping on Wi-Fi when a digest is due and the peer has been silent for 30 s

**How it showed.** On guest Wi-Fi a message was still only on its device 180 s after the gateway's disk had filled (P5). With the home server's disk full, talk between two halls took 96 to 296 s, though Bluetooth joined them (Y7).

**Cause.** A node that cannot store keeps its connections and answers pings. The local network sought nobody else while a configured address was a peer, and any open stream counted as a way to the internet, so nobody bridged.

**Fix.** A node that cannot store says so to each peer, and takes it back once it has stored for 10 s (`PeerHealth`). A Wi-Fi peer that leaves six of sync's pings unanswered counts the same, which covers a node whose thread hangs. Such a peer gives no landmark, and the local network seeks others beside it until it works again. Both reproductions pass; in P5 the first message took 34 s.

**Review.** Y7's reproduction holds on a fresh seed, and the tests fail if every peer counts as working. A forged claim lasted for good, which is mended: [Y43](y43-forged-storage-claim-lasts.md).
