# sy4. The home server's deposits passed a phone's cap on mobile data

- **Status:** partly fixed
- **Found by:** an outside test of the core on phones
- **Test:** `DepositsTest.aPhoneAtItsCapFetchesNothingOverMobileDataForAReceipt`
- **Cost:** with no gateway connected, the home server's own messages wait for a phone that is under its cap

**How it showed.** With a cap of 100 kB, a phone downloaded 1.3 MB of a room that its user was not in.

**Cause.** The home server claims receipts from any stream, and the custodian never looked at the cap.

**Fix.** At the cap, a phone fetches nothing for a claim or a deposit that comes on its stream.

**What is left.** What a phone sends up for others is counted only for the last 1,024 events that it was offered, so a large backlog is counted short. It should be counted at the socket.
