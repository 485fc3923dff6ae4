# gu4. A moderator of the announcements reopens the poster

- **Status:** fixed
- **Found by:** an outside test of rights and bad input, on real processes
- **Test:** `RightsTest.inTheAnnouncements`, `RightsTest.thePosterHeedsNoModeratorWhoseClientSignsAllTheSame`
- **Cost:** such a moderator can no longer rename or archive the announcements; no change of the room's rules

**How it showed.** An organiser shut the poster and stopped guests' posts. An attendee who moderated the announcements undid both and set a word of her own, and a stranger entered with it.

**Cause.** The guards listed the settings that a moderator may not write. Each new feature had to add its keys, and the poster, the programme and the screens had not.

**Fix.** The list is now of what she may change: the topic, slow mode, pins and people's levels (`AnnouncementLimits`). `History.compose` checks it for every event that a node signs or drafts. It also refuses her the join rule and the levels that rights need, by which she could have closed the room or let everyone post.
A modified client can still sign such a setting, and the room's rules accept it. So the poster and the stop on guests read the last write that is not an attendee's (`Directory.organisersSetting`).

**Not chosen.** To reject those events in the room's rules would change the verdicts of stored events, and need a new version of the rules.

**What remains.** With a modified client she can still change the other settings, such as the limits on sending or the programme, and the app shows her value of the poster's. The form **Edit room** still offers her fields that are then refused.
