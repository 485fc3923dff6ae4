# cx1. An appointment counts backwards

- **Status:** fixed
- **Found by:** an outside test of the clients, after a review of the design
- **Test:** `StageTest.onlyWhatSheDidWithinATermCounts`, `polls.test.ts`
- **Cost:** the power levels and a speaker's setting carry `chat.harbor.terms`, about 80 bytes for each beginning or end of an office

**How it showed.** An attendee reacted with a padlock to a poll, and approved her own question. When she was made a moderator, the poll's result became 0 to 0 and her question went on the screen. Both stayed after her dismissal.

**Cause.** The node and the app knew only the end of a person's last term. A test of the speakers even asserted that an earlier mark begins to count.

**Fix.** The walk notes where each person's office begins and ends (`Moderators`), and a speaker's terms are her setting's writes. An event counts as a chair's only within a term. That also mends the time between two terms, and marks that were made under a default level of 50, which ended when that was lowered.

The walk may take two concurrent changes against their order. A change therefore replaces whatever lies after it, so the last entry is always the level in force. Of two concurrent appointments the earlier begins the term.

A phone with a window can have a speaker's withdrawal and not her appointment. It then takes the term to begin with the room, until the gap is filled.
