# li2. One message to a hall of 5,000 has everyone's messages refused

- **Status:** fixed
- **Found by:** an outside test of the system's limits
- **Test:** `OwnRecordTest.aCrowdsMarksReachTheNodeOnlySoManyAtATime`, `OwnRecordTest.aMarkRewritesOnlyItsRoomAndAChoiceNoMarks`, `choices.test.ts`
- **Cost:** marks can wait 10 s and then get 503; in a large room they reach her other devices up to 10 s later; `account/USER` has version 2

**How it showed.** Each page uploaded its marks a second after it showed a message. The node fell 8 s behind, wrote 226 MB, and refused 16 to 38% of everyone's messages.

**Cause.** The uploads went straight into the node's queue. Each parsed and wrote the whole record, and its echo parsed that twice more.

**Fix.** Each room's marks are a row, and a write and its echo read only that. Attendees' marks wait in a `BulkQueue` of their own, so they go behind talk and take no place from a sign-in. A page in a large room draws its time at random.

| 5,000 pages that upload in the same second | The thread, for each message | Written | Others' messages refused | Their p90 and worst |
| --- | --- | --- | --- | --- |
| Before, as the outside test measured it | 6.4 to 8.4 s | 226 MB | 16 to 38% | 3.0 to 5.1 s, 8.3 s |
| Now, in one run with a load of over 20 on 8 cores | 5.3 s | 78 MB | None of 1,502 | 0.28 s, 0.6 s |

The two were not run on the same machine, and the second has no help from the pages' random times.

**What is left.** A well-read room's marks still have 4 kB, and each upload still costs its writer's stream a sync. A form of under 300 bytes could not name the last 500 messages, by which a device tells one that came late.
