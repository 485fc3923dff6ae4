# ru7. Slow mode was reset by a leave and a join

- **Status:** fixed
- **Found by:** an outside test of the rules
- **Test:** `PostingLimitsTest.slowModeOutlastsALeaveAndAJoin`
- **Cost:** a post in slow mode reads up to 256 of its author's events

**How it showed.** With slow mode at 600 s, someone posted five times in a row, leaving and joining in between.

**Cause.** The search for the last message began at the device's latest event and followed its chain. Acts have a chain of their own, with no message in it.

**Fix.** It goes through the user's last events in the room, whatever their chain.
