# ap25. A question in a file's caption was left out

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `SpeakersIT.aFilesCaptionIsAQuestion`
- **Cost:** none

**How it showed.** It was missing from "By votes" and the projector, whatever its votes.

**Cause.** Every message with a file was left out.

**Fix.** Only those without a caption are.
