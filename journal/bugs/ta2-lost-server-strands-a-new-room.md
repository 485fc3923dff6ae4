# ta2. One lost server stranded a phone's new room or direct chat

- **Status:** fixed
- **Found by:** an outside check of a cluster under faults
- **Test:** `PartialPhoneTest.aRestoredServerGetsBackARoomThatOnlyAPhoneHolds`
- **Cost:** none of its own

**How it showed.** A phone gave a new direct chat to a gateway with no line, or to a home server that was cut off from the others. That server then lost its disk, or died. No other server ever got the room, and the invitee was never invited.

**Cause.** One server's word had ended the cargo, and nothing compared a room that a server did not know.

**Fix.** That of [co3](co3-restored-server-never-gets-rooms-back.md). It does not depend on a server's knowing that it has lost anything, which the one that is left does not.
