# R64. Two hostile badges could make every node read a large room again, thousands of times

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RetentionTest.messagesThatAnAccompliceRetainsOneByOneDoNotEachResetTheRoom` and the two cases after it; `OverdraftTest` checks that readers hear of every verdict that changes
- **Cost:** about 40 bytes of memory for each event that is judged without an overdrawn badge's event

**How it showed.** An overdrawn badge signed short messages for a room of 1,000, of which it was no member. An accomplice named each as the `power` of a message of its own, and they were sent a pair at a time. 300 pairs made 300 reloads of the room,
and as many resets of its readers. One allowance buys some 30,000 pairs.

**Cause.** Nothing waits for an overdrawn badge's event, so verdicts may have been reached without it. When one came to be retained, its whole room was read and resolved again.

**Fix.** `Dependents` lists, for each absent id, the events that were judged without it. When it comes to count, only those are judged again, and readers are told of each change as usual. A state event also has the room resolved
again from memory, and the two resolutions compared. The 20 pairs of the test now cause no reset, also if they are joins or leaves, were answered beforehand, or were held before the overdraft.

A room is still reset in these cases, none of which a message, a reaction or a setting brings about:

- Once after a start, since readers may hold verdicts that this run never gave.
- If the event is the room's creation, or a tip that a moderator's standing cut was read without. A moderator can have a room read again anyway, with each change of levels.
- If over 1,024 held events come to be retained in one batch, which one allowance pays for 40 times.
- If the verdicts of over 8,192 events may have changed, as after any other resolution. That takes a change of levels, or a join that comes to be accepted.

**Review.** The random histories settle after each event. They were run again in batches of random size, with small allowances and restarts, on SQLite and PostgreSQL too. Readers were told of every verdict that changed.
