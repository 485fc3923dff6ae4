# ap23. A vote that had not left its gateway looked counted

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SpeakersIT.aVoteSaysHowFarItHasComeAndAnEditedQuestionSaysSo`
- **Cost:** none

**How it showed.** At a gateway that was cut off, it looked like any other.

**Cause.** Only messages had a mark of delivery.

**Fix.** A poll and a question say when the user's vote is only on this gateway (`ownVoteOn`).
