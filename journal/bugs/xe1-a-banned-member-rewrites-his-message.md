# xe1. A banned member could change what his message says

- **Status:** fixed for honest clients
- **Found by:** an outside test of the fix of se6
- **Test:** `UnwitnessedTalkTest.whoeverIsOutCanDeleteHisOwnTalkAndDoNothingElse`
- **Cost:** none

**How it showed.** Ben posted abuse, edited it to an apology, and was banned. He then deleted the edit, and the abuse showed again.

**Cause.** The fix of se6 let someone who is out delete any post of hers, and edits and reactions are posts too.

**Fix.** Only a message can be deleted so. That takes its edits with it.

**What is left.** The rules count such a deletion, as they did before. A modified client, or a host that has not heard of the ban, can still sign one.
