# R1 (M2). An invitation to something that is no room stopped nodes, and broke the invitee's sync for good

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `VoidRoomTest.anInvitationToWhatIsNoRoomCostsTheInviteeNothing`, `ReadersTest`
- **Cost:** none measured

**How it showed.** An attendee invited someone to a "room" whose id was that of another of her own events, and then overdrew her badge. Each node where the
invitee had a long poll open exited, and the invitee's `/sync` gave 500 from then on.

**Cause.** Any void id passes for a room when an event is placed. `History.roomsConcerning` kept such an id if any event had it, and its callers required a
room. One of them ran in a listener, and any exception of a listener ended the node's thread.

**Fix.** `roomsConcerning` keeps a void id only if it is a placed creation.

For the class, `Readers` now runs every listener's call, answer and watcher. A fault is logged, and counted in `harbor_reader_faults_total`; the other calls go
on, and a listener that missed a change is told to read that room again. A long poll whose news cannot be worked out is woken, so that it alone fails. A
`StorageException` still stops the node. The lab and the tests' nodes fail if the count is not zero, so that such bugs are not hidden there.

Both reproductions pass: no gateway stopped, and the sync was answered after a restart. `HostileEventsTest`, a fuzzer, finds the bug in the old code.

**Review.** 1,500 random and hostile sync tokens, some naming a private room, gave no error and no leak. With the fix taken out of today's code, three of the six seeds of `HostileEventsTest` fail.
