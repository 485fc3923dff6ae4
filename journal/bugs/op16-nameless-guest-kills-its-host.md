# op16. A guest who signed in without the name on his badge killed the server

- **Status:** fixed
- **Found by:** a mistake in the script that records a release
- **Test:** `NamelessGuestTest`
- **Cost:** none

**How it showed.** A client left the label out of its enrolment. The sign-in succeeded, and at its first join the home server exited with a `NullPointerException`. Any holder of a badge could do that to any server.

**Cause.** The label is not signed, so such an enrolment is genuine. But it is a stub, which no node stores without an order to erase. The node signed for that device all the same, and took it for granted that its own event was placed.

**Fix.** A node refuses to sign for a device whose enrolment it will not store.
