# KC5. A home server that had run on while cut off made a sibling's loss good

- **Status:** fixed
- **Found by:** reading, and shown by an outside test of the servers, on real processes
- **Test:** `LostTogetherTest`
- **Cost:** after a restore, a reboot or a loss under steady talk, one of several home servers waits for every other server, and so for 15 minutes if a hall is packed away. It serves meanwhile. A gateway that has lost events waits as long if a home server is down

**How it showed.** A home server lost its store, and met its sibling again before its gateway. The sibling had been cut off from both. The server gave 1 of 16 messages as whole, and signed a closing.

**Cause.** Any sibling that had not been restarted vouched. To that sibling a cut line looks just like the other's death.

**Fix.** The server that had the loss can know what its sibling cannot: `keys/order` records where its log ended. A sibling that had read just that far makes the loss good alone. Otherwise every other server must be heard ([the debts](../debts.md)).

**The same mistake in three more places.** A sibling's list of the gateways that it had met dated from its own last start, which might be long before the loss. All gateways together stood in for a sibling that was out of reach. And a cut-off home server vouched for a gateway whose events had gone to the other.
