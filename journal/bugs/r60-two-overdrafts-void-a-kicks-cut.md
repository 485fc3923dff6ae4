# R60. A kicked inviter and the moderator who kicked him could erase his guest's talk by both overdrawing

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `RetentionTest.aKickStillKeepsAnInvitationOnceItsAuthorAndItsSubjectHaveBothOverdrawn`
- **Cost:** a kick or a demotion of someone who has invited, deleted or moderated has more tips, of 20 bytes each, as a ban has

**How it showed.** Ben invited a guest, was kicked from the closed room, and overdrew. The moderator was later banned from the venue, and overdrew too. All that the guest had said was withdrawn.

**Cause.** The kick's cut named only the end of Ben's chain. An overdrawn badge retains nothing of another's, so that tip turned void while the kick stayed retained. The kick then kept nothing, not even the invitation.

**Fix.** A kick and a demotion now name what a ban does: the subject's actions that others cite, and the latest 32. The guest's join retains such a tip, whoever overdraws. A cut that is already signed cannot gain tips.
