# xh1 to xh4. Gaps in the fixes of xf1, xa1, xd3 and xe3

- **Status:** the four are fixed, each with its own file in [the index](README.md). The smaller leads come from reading, and were not run
- **Found by:** a review of those fixes
- **Test:** none yet
- **Cost:** none yet

**xh1. A second writer gives a copy of a badge the key.** In a split, Cleo is invited while Ana and Bo write under an epoch that overlooks her. Bo goes offline. She joins, and Ana grants the epoch. A copy of her badge repeats the join, Bo returns, and he grants it to the copy too. `KeyNeeds.withFirstComers` exempts every `UNLISTED` need, where only an invitee who has not joined wants that.

**xh2. A ban and an unban open later talk after a kick.** One moderator kicks her in a split, and another who has not heard of it bans her later. After an unban she reads what came between. Only her own joins and leaves are indexed. End the stay at the earliest leave, kick or ban that follows from that join.

**xh3. A live copy without its stamp passes for whole.** `rsync` lists first and reads later, so `keys/order.N` has been renamed by then. Written back with `cp -a`, that copy leaves one stamp, and nothing is noticed. Record the stamp's number in `keys/order` now and then, and take a stamp that is far ahead of it for a copy.

**xh4. Any deletion lets a browser's next message overtake one that waits.** The deletion becomes her latest placed talk, so `WaitingTalk.linked` links no more. Exempt only deletions of others' posts, or link the next message to the waiting one all the same.

**Smaller leads.** A standby that has served once does not list the servers again at a takeover, so xd4 may return under PostgreSQL. `chown -R` in `harbor install` can fail on a stamp that is renamed meanwhile. A modified client's false grant to a device that is gone can keep a key from the next joiner.
