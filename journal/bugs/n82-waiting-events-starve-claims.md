# N82. Sixteen waiting events from one browser kept other guests' messages marked as unsent

- **Status:** fixed
- **Found by:** a tester of the core
- **Test:** `ReceiptsTest.laterEventsThatWaitForEverDoNotKeepAnEarlierOneFromBeingClaimed`
- **Cost:** none measured

**How it showed.** A guest gave a lone gateway 16 replies to an event that did not exist. Three minutes after a phone had fetched another guest's earlier message, the gateway still said that it had not left.

**Cause.** A node asks for receipts for only its 16 latest unconfirmed events. Those that can never be placed get none, and kept the 16 places.

**Fix.** Events that are placed here, and not void, come first. The tester's script passes.
