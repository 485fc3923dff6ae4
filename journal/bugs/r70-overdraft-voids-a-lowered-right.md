# R70. An admin who had lowered a right could erase other people's messages by overdrawing

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `RetentionTest.anAdminWhoLoweredTheRightToPostCannotEraseWhatWasThenSaid`
- **Cost:** 20 bytes more in a post that names levels in `after`; schema 9, which changes no table and lists the citations again

**How it showed.** It was found by reading, and the test confirmed it. Ben was promoted while an admin, across a split, lowered the right to post to Ben's new level. Ben posted. The admin then overdrew his allowance, and the post was withdrawn.

**Cause.** The post cited the promotion, and named the lowering in `after`. What a post names there was not [retained](k1-r5-r6-overdraft-erases-what-others-rely-on.md), since it may be the end of a flood that the post merely follows.

**Fix.** An id does not tell its event's kind, so the post must say which it means. An event that names its power retains all of its `after`, and an honest author names its power whenever it relies on levels there.
