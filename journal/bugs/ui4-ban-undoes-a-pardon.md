# ui4. A later ban withdraws talk that an unmute had pardoned

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.whatAnUnmuteHasPardonedOutlastsALaterBan`, expected to fail
- **Cost:** none

**How it showed.** Sam was muted in one cut-off hall, said five things at the home server, and was unmuted. They showed once that hall was back. A ban from another cut-off hall then withdrew them, and no moderator was offered any.

**Cause,** from reading. `WithdrawnTalk.wasAllowedBefore` leaves out every act that is later than the talk, and so the unmute with the ban. Nothing has been tried.
