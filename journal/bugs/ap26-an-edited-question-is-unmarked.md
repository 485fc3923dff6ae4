# ap26. An edited question kept its votes, unmarked

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SpeakersIT.aVoteSaysHowFarItHasComeAndAnEditedQuestionSaysSo`
- **Cost:** none

**How it showed.** New words stood at the top of the projector.

**Cause.** Only the conversation marked an edit.

**Fix.** "By votes" and the projector mark it too. Whoever asked now also has the "Answered" button that the guide promises.
