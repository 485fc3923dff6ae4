# ap24. A vote that waited showed nothing, so a second tap took it back

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SpeakersIT.aVoteSaysHowFarItHasComeAndAnEditedQuestionSaysSo`
- **Cost:** none

**How it showed.** With no host, a tap under "By votes" seemed to do nothing.

**Cause.** That list did not read the outbox.

**Fix.** It shows a waiting vote as cast, and says that it is not sent yet.
