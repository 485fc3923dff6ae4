# KC9. A server restores only 256 messages of one person

- **Status:** fixed, but for a server that has spent half of what it may sign
- **Found by:** a story of a gateway that signs a ban while it is behind, in which 17 of 300 unseen messages stayed hidden
- **Test:** `FarBehindSignerTest`; the reserve: `KeepTest.onePersonGetsOnlySoMuchOfAServersReserve`
- **Cost:** two hostile badges can now spend a quarter of a server's share from a room of their own, where they could spend about 1 MB. A review reads all of its subject's events in the room, 1,024 in a turn with 100 ms between turns

**How it showed.** A moderator who lacked more than 256 of someone's messages banned her. The rest stayed hidden, though a server had them before the ban was made.

**Cause.** There were three bounds: 256 messages and 16 `KEEP`s for each person, and a search of only her last 1,024 events. The first two exist because each listed id costs the server 276 bytes of an allowance that never grows back. They applied from the first message on, when the allowance was untouched.

**Fix.** A server signs all that it can vouch for until it is down to a reserve, and only the reserve is shared out by the old accounts. The reserve is half of its share for the staff's rooms, and three quarters for attendees' rooms, which anyone can make. So an attack from such a room leaves a quarter of the share free of quotas for the staff's rooms.
The search goes through all of the author's events, a slice in each turn, and signs for each slice at once. Gathering a whole pass first would be wrong: an earlier ban could arrive between two slices, and the `KEEP` would list it without having held the first slice against it.

A review that new talk sets off now begins at that talk, so a banned flooder costs less than before. The check for a ban for spam had the same window of 1,024, and would have missed the deletions behind a long backlog. It now reads from the start.

**Other designs, not built.**

- *A `KEEP` that names a tip, and keeps what its links reach.* It costs the same for any backlog, but it reaches too far: through talk that was said under an earlier ban, for example. It would need ranges, and a phone with part of the room could not follow them.
- *Kept lists,* at 10 bytes for each message where an id weighs 276. That would put even a hostile author's whole allowance within one account, and need no reserve. It adds a rule and a read to the verdict on all rejected talk. It is the next step if a server ever reaches its reserve.

**What is left.** A gateway reaches its reserve after about 9,000 restored messages in all, and a home server after about 75,000. These figures are worked out from the weights, and were not run. `KeepTest.aServerThatIsDownToItsReserveStillRestoresAllThatItHadInTime` shows what then happens, and is expected to fail.
