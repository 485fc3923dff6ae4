# W11. After signing out and in, the browser could not bring back its own messages

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `MovingIT.sheBringsAlongWhatSheReactedToAndWhatSheWroteBeforeSheSignedOut`
- **Cost:** none measured

**How it showed.** The new gateway called them malformed, and the app said nothing.

**Cause.** Signing out deleted the only other copy of the device's enrolment.

**Fix.** The enrolment is kept with the needs of W3. An event that a host calls malformed counts as waiting, which the app shows. The dialog for signing out counts the messages that have not left their host. The reproduction passed when it was run again.
