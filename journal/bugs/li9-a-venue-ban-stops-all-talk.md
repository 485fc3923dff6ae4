# li9. A ban from the venue or an erasure holds up all talk

- **Status:** open, and no fix was tried
- **Found by:** an outside test of the limits
- **Test:** none in the build. `scripts/venue-on-one-machine FOLDER --pages` shows it
- **Cost:** none yet

**How it showed.** With 11,000 rooms loaded, each such act took about a second of the node's thread. [At the full size, with real pages](../venue-on-one-machine.md#the-third-day), a ban was answered after 12 s. That stage also had an erasure and a backup, and its talk had a p99 of 18 s.

**Cause.** By reading, `Rooms.revoke` has every loaded room resolved again, though the subject is in few of them. The three chores were not timed apart, so the ban's share of the 18 s is not known.

**Fix to try.** Resolve only the rooms in which the subject has an event, and give the others the new revocations as they are.
