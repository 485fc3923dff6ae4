# xc2. `venue make` gave an erased person a new badge, and published her name again

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `TwoDesksTest.theNextRunGivesNoBadgeToSomeoneWhomTheFolderHasErased`
- **Cost:** someone who was erased and is to come back needs `venue badge`

**How it showed.** The guide says to run `venue make` after an erasure. If the export still had her row, that run printed her a badge, tied it to the erased one, and listed her in the search for people.

**Cause.** Every badge that the folder had revoked was due for a replacement, whatever the reason.

**Fix.** An erased badge is not replaced, and a note says to take the row out. That is what an erasure in the app already came to.

**What is left.** While her row stays in the export, the folder's own files still have her name beside the erased number.
