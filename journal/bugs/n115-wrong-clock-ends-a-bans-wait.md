# N115. With a wrong clock, a restored moderator's ban did not wait for her catch-up

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `RecoveryTest.aBanFromAnOldStoreKeepsWhatSheHadSeenWhateverTheClocksSay`
- **Cost:** on a new or old store, a cut waits for any catch-up, and not only for events that are dated before the start

**How it showed.** With real processes. A moderator's phone was restored from a backup, and its clock was ten minutes slow. Her ban went through amid the catch-up, and withdrew 1,813 of 2,500 messages that she had read. A fast clock on the banned user's phone had the same effect.

**Cause.** The ban waited while events from before the node's start kept coming, and told those by comparing two wall clocks.

**Fix.** Where the store is new or plainly old, all catch-up counts as earlier, and a cut also [waits for what the home server has counted](n114-gateway-without-its-keys-forgets-the-count.md). After any other start, catch-up that is dated in the future counts too. Both of the tester's cases then kept all 2,500.

A snapshot looks like any restart. There, catch-up whose wrong dates happen to fall between the start and the present still does not count, within the limits that docs/guarantees.md gives for snapshots.

**Since then** a node that is online [compares with the home server before any cut](../behind-the-home-server.md), whatever the dates say (`BehindHomeTest.aSnapshotThatIsOnlineComparesBeforeAnyCutWhateverItsClockSays`).
