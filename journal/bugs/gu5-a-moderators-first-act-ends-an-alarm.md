# gu5. A moderator's first act in the announcements passes all their guards

- **Status:** fixed
- **Found by:** an outside test of rights and bad input, on real processes
- **Test:** `RightsTest.inTheAnnouncements`
- **Cost:** none

**How it showed.** An attendee who had just been made a moderator of the announcements ended a running urgent announcement, and another lifted the limit on sending. Once they had done anything else there, both were refused.

**Cause.** `StateChanges` made its checks only for someone who had joined. The announcements are followed, and the node signs a follower's join by itself, with her act after it.

**Fix.** Those checks now hold for a follower too. The check of the venue's rules has moved to [where an event is composed](gu4-a-moderator-reopens-the-poster.md), which no route can pass by.

**What failed first.** The table test's first refused row had the node sign her join, so the row that ends the alarm was refused even without the fix. That row now comes first.
