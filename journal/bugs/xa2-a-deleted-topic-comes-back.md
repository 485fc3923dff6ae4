# xa2. A deleted topic comes back in the room's summary

- **Status:** fixed
- **Found by:** an outside test of the core
- **Test:** `OrganiserTest.aDeletedTopicStaysHiddenWhenTheOneAfterItIsWithdrawn`
- **Cost:** none

**What should hold.** A redaction hides an event everywhere.

**How it showed.** Topic 1 is replaced by Ben's topic 2, and is then deleted. Ben is banned from the venue, which withdraws topic 2. `GET /rooms/R/summary` gives the deleted words as `topic` to anyone. `state`, `messages`, `sync` and `publicRooms` hide them.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `StateApi.summary` reads `room.setting(TOPIC)`, which ignores a redaction that is talk, and not `shownSetting`.

**Fix.** The summary uses `shownSetting`. No other answer of the client API prints a name or topic from `setting`. The notes of `harbor venue` and a desk's list of closed rooms still take names from it.
