# R64. Two hostile badges can make every node read a large room again, thousands of times

- **Status:** open
- **Test:** `RetentionTest.messagesThatAnAccompliceRetainsOneByOneDoNotEachResetTheRoom` (expected to fail)
- **Cost:** none measured
- **Known issue:** an overdrawn badge and an accomplice, both with modified clients, can make nodes and apps read a room again for each pair of events that they send, until the accomplice's allowance is spent; nothing is lost, but the room is slower meanwhile.

**How it showed.** An overdrawn badge signed short messages for a room of 1,000, of which it was no member. An accomplice named each as the `power` of a message of its own, and they were sent a pair at a time. 300 pairs made 300 reloads of the room, at 5 ms each in memory, and as many resets of its readers.
One allowance buys some 30,000 pairs. Pairs that arrive in one batch cost one reload, so `CostFuzzTest` does not show it.

**Cause.** Nothing waits for an overdrawn badge's event, so verdicts may have been reached without it. When one is retained and placed, `History` has its whole room resolved again.

**Fix.** None was built. Skipping the reload for a message by which nothing has been judged would not end it: the pair would add a reaction, or use a state event, and still have thousands of turns.
Left to try: remember which events were judged without each absent id, and judge only those again; and add a retained state event that nothing in the room cites as any other is added.
