# sy3. An invitation whose hint a phone holds never comes

- **Status:** fixed
- **Found by:** an outside test of phones as real processes
- **Test:** `SharedHintTest.anInvitationComesWithAllThatItNeeds`, `IdCheckTest`
- **Cost:** six bytes in each answer that has needs, a page or a user's own events; the asker reads each named event once more; a change of the frames

**How it showed.** An invitation was made while its addressee was offline, and her phone held another event with the same four bytes. She never saw it, online or after a restart, and her phone said that it was up to date.

**Cause.** A round ordered only those names of an answer whose hints it did not hold. A room's sweep mends that later, but nobody sweeps a room that she has never heard of. The same held for the room's creation, for pages and for a ferry's mail.

**Fix.** Such an answer now ends with a checksum of the next four bytes of each id. When all its hints are held, the asker computes the same from its own events (`IdCheck`). A second, weighted sum says which hint is wrong, and that one is ordered though it is held. If several are wrong, all that were skipped are ordered. If the checksum still differs, the round has failed and is repeated.
A server also takes an offered creation or name although it holds some other event with that hint.

| Option | |
| --- | --- |
| Order each name that is not among the phone's own events about its user | It mends the invitation, but not its creation or its writer's enrolment, and nothing for pages |
| Eight bytes for each name | It doubles every listing |
| One plain sum | A mismatch would order up to 2,000 held needs again. A relay also gives up its own twin only when it is asked for a few, so that would never end |
| Two sums | Chosen |

**What remains.** The checksum makes a name 64 bits long, and is not salted. Someone who grinds two events of her own to that length can delay one of them until a sweep. A hit of a search in the directory is still taken by its hint alone.
A twin of the writer's enrolment did no harm in the test even before the fix, since an orphan's sender is asked by device.
