# ap4. One lost answer dropped a report's words and evidence

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `ReportsIT.aReportIsWholeThoughItsLastAnswerIsLostAndThePageIsClosed`
- **Cost:** none

**How it showed.** The answer to the last signature of a report's room was lost. The app said that it would be done, and the staff got an empty room.

**Cause.** The room was in the browser's log before that request, but the texts went into the outbox only after its answer.

**Fix.** They go into the outbox as soon as the room is logged, before the last signature leaves. Catching the failure would not have been enough, since the page can be closed while it waits.
