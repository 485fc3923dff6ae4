# N11. A half-copied `venue.events` kept a gateway from starting again

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `RolesIT.aHalfCopiedFileOfEventsDoesNotKeepANodeThatHasRoomsFromStarting`
- **Cost:** none measured

**How it showed.** A copy of the file to a running gateway broke off. The gateway went on, but exited at its next start, although its store had every room.

**Cause.** Any failure to read the file ended a start.

**Fix.** It does so only for a node that has no rooms, where it is most likely a mistake in setting it up. Any other logs it and tries again every second, as a running node did already. The reproduction passes.

**Review.** A real gateway was killed and started with a file that was empty, missing, half zeros, or had a spoilt last signature. It started each time.
