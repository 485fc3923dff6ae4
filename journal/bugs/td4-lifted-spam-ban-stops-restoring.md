# td4. A ban for spam that was lifted stopped all later restoring for that person

- **Status:** fixed
- **Found by:** an attack on the guard and on version 4 of the rules
- **Test:** `KeepTest.aBanForSpamThatWasLiftedBarsNoLaterTalk`
- **Cost:** none

**How it showed.** After the unban he said ten things in a hall that was cut off, and was then muted. None came back.

**Cause.** The new exception for spam dropped all talk of someone who could not post, whatever its date.

**Fix.** Once the ban is lifted, it covers only talk from before it.
