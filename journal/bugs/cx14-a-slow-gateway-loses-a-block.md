# cx14. A gateway with a slow clock loses a block

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `OwnStateTest.aGatewayWithASlowClockDatesABlockByTheVenuesTime`
- **Cost:** none

**How it showed.** Across a split, a stock client's block at a gateway whose clock was a day slow lost to an earlier unblock.

**Cause.** The host dated account data by its wall clock.

**Fix.** It dates writes and receipts by the venue's time.

**What is left.** The app dates its own choices by its device's clock, after the last that it has seen for that key.
