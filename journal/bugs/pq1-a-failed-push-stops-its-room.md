# pq1. A push that could not be made stopped all later ones of its room

- **Status:** fixed
- **Found by:** a review of the code
- **Test:** `NotifierTest.aPushThatCannotBeMadeStopsNoLaterOneOfItsRoom`
- **Cost:** none

**How it showed.** Only in the test, where making the push throws. Nothing was logged, and that browser got no further push for that room.

**Cause.** An unchecked exception ended the task, and left its slot in the queue. A push for an occupied slot starts no task.

**Fix.** The failure is logged with its service, and the push is dropped.
