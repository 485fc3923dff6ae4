# W8. A corrected urgent announcement went out with its old text, and an act that had "failed" was done later

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UrgentIT.aCorrectedAnnouncementGoesOutCorrectedAndASignedActIsNotSaidToHaveFailed`, `roaming.test.ts`
- **Cost:** none measured

**How it showed.** The banner said NORTH after she had sent SOUTH. A cancelled ban from the venue took effect.

**Cause.** A transaction keeps its first text. And an event is logged before a host confirms it, and uploaded later, while the dialog said that it had failed.

**Fix.** A signature that a host may have seen cannot be taken back. So a signed act now closes its dialog with "It will be done as soon as Harbor can be reached", and is uploaded until a host has it. The urgent dialog stays, says that the text will be posted, and sends a changed text as an edit before it pins. The reproduction passed when it was run again.

**Review.** The same fault, a thing that is called off and then done, was found in the outbox's "Stop trying" (W44). A test fails when the fix's key line is taken out.
