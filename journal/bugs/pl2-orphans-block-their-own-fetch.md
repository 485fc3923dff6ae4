# pl2. Fetched events waited 90 s for an enrolment that nobody asked for any more

- **Status:** fixed
- **Found by:** the project's own tests, after another change had redrawn them
- **Test:** `RetentionTest.aNodeThatKnowsOfTheOverdraftFetchesWhatABanKeeps`, on seed 1
- **Cost:** one request every 10 s while a sweep waits for nothing else

**How it showed.** A phone had fetched the 100 messages that a ban kept, and showed none a minute later.

**Cause.** Half of their signer's enrolment was lost, and it was not asked for again. The messages counted as at hand for as long as orphans are kept, so no sweep ended or began.

**Fix.** A sweep that has waited 10 s for nothing but orphans asks its source who signed them.

**What failed.** The first guess was that a pulled ban left its tips among the refused events. To follow its references changed nothing.
