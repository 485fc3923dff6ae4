# cx2. Pushes follow an older choice

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `NotifierTest.ofTheRecordAndTheSubscriptionTheLaterChoiceCounts`, and that of se2
- **Cost:** a subscription has up to 2 kB more

**How it showed.** For five minutes after she had blocked someone and unmuted a room, his mention was pushed and the room's was not.

**Cause.** The home server put her record before her subscription, and her gateway held the record's changes back.

**Fix.** Choices go at once. Her gateway may still be cut off while her browser reaches the home server, so the subscription has her last 20 choices with their times, and the later entry counts.

**What was rejected.** Letting the newer of the record and the subscription win as a whole. A browser renews every 15 minutes, and would undo a block that it had not heard of.
