# ud3, ud5, ud6. Three faults in the mends to the screens

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `mentions.test.ts`, `FilesIT`, `returning.test.ts`
- **Cost:** none

| How it showed | Cause and fix |
| --- | --- |
| A stock client's mention stopped counting after any edit | It has no `@` in its text. Her bare name now keeps it |
| After a reload with a picture open, the Back arrow did nothing once | The picture's step was still in the history. The arrow now skips it |
| Choosing notifications on a new device unmuted the rooms of another | A device that had never muted passed for one with an earlier release's list, whose time is that of the choice. Its list now gets its own times first |
