# KC4. An event whose need was lost kept a phone's room in doubt for good

- **Status:** fixed
- **Found by:** reading, and shown by an outside test of sync
- **Test:** `WaitingEventsTest`
- **Cost:** a need that comes later than that was missing with no mark in between

**How it showed.** A browser moved after its gateway was destroyed, and gave the home server only the second of two messages. A phone then showed just what the home server did, and said for good that the room was catching up.

**Cause.** The mark followed from holding any waiting event, [by design](vb3-event-waits-for-another-room.md). It also read all waiting events again after every turn.

**Fix.** An event counts until a server has been in reach for two minutes, or for 15 minutes of one run (`WaitingEvents`). The store is read once, at the start.

**Not chosen.** Two minutes flat would have let a phone with nobody to ask call the room whole. A keeper's word that the phone has all of the room proves nothing, since the need may be in another room.
