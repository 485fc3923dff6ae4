# P40. A message that came back in `venue.events` was said to have left

- **Status:** fixed
- **Found by:** a tester of the fixes
- **Test:** `CustodyTest.aMessageThatCameInTheVenuesFileHasNotLeftUntilANodeSaysSo`
- **Cost:** one note in the store for each post that is imported

**How it showed.** With real processes. A revocation copied unsent messages into the venue's file. A lone gateway then lost its store, imported that file, and was given the salvaged events. Its own message had no warning, and a browser was told that its message had left.

**Cause.** A node takes an event of which it has no record to have come from another node. An import made no record, and a restore made none for an event that was already held.

**Fix.** The node notes which posts came by an import. If a browser or a restore offers one, it is recorded as a new one is, and the node seeks a receipt.
