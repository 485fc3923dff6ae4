# N93. Where no address is configured, a node is slow to learn that its own multicast has stopped being forwarded

- **Status:** fixed
- **Found by:** a developer, while fixing N91
- **Test:** `NeighbourhoodTest.soItDoesWhereNobodyIsGivenAnAddress`, `BadgeCheckTest.theLinkIsToldOnlyWhileAReceiptFailsToCome`
- **Cost:** an ask and its answer, 124 bytes, every 10 s at most, and only while a receipt is overdue

**How it showed.** In a model of four phones without broadcast, the muted one had no peer after 300 s.

**Cause.** The check of [N91](n91-own-multicast-stops.md) runs only where addresses are configured.

**Fix.** Sync tells the link when it has claimed a receipt five times in a row in vain (`Link.receiptIsOverdue`), and the check runs until 20 s after the last such claim. A hall whose messages get their receipts pays nothing. In the model the muted phone has a peer within 30 s of being told. `OverloadTest` and `HallsTest` pass unchanged. No test joins the two halves, since the lab cannot drop one node's multicast alone.

A node that only passes on others' events claims no receipts, and so still waits for its turn to announce itself.

**What failed.** Running the check everywhere was tried, and passes this test. But it took discovery beside one talker to 30 bytes a second, where 25 are allowed, and in its first form it failed two cases of `OverloadTest` and one seed of `HallsTest`. A later form still took too much air in one of those cases.
