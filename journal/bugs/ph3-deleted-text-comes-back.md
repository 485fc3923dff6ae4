# ph3. A deleted text came back on a phone, and was never erased there

- **Status:** fixed
- **Found by:** an outside test of the fix of [kb25](kb25-phone-keeps-rooms-it-is-out-of.md), on real processes
- **Test:** `FormerRoomTest`
- **Cost:** what stays of a former room can grow, by the later talk of those who edit or delete something in it, and by its acts of moderation

**How it showed.** Hours after she had left a room, a message there was deleted. Her phone showed that, evicted, and showed the text again. An edit was undone in the same way.

**Cause.** Eviction keeps what an event needs, so that the store is that of a node which never got the rest. But this node had got it, and had shown it. The message stayed and its deletion was cache.

**Fix.** An event stays only with all that has changed its reading. In `Survey`, an accepted amendment is a need of its target, if that stays for good or is of a former room. That room's accepted acts of moderation and `KEEP`s stay too.
A deletion that waits stays with its target, one for each. The phone will never fetch what it waits for, so it obeys an author's own on its signature, [as a full node does](sv19-full-server-erases-nothing.md).

**Not chosen.** The bounded share that deletions of carried talk have was too small: a deletion needs all its author's talk in between, and 40 messages overran it in the test. To give strangers' pledged talk the new rule too would let any badge pin its whole allowance with one edit.
