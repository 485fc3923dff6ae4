# N113. `venue revoke --history` trusted a server that had only just come back in touch

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `RecoveryTest.aServerThatIsBackInTouchIsNotLevelBeforeItHasCompared`
- **Cost:** the command refuses a server for up to a minute after it has been alone or asleep

**How it showed.** With real processes. A desk's line was down while an attendee wrote 20 messages at the home server. The command refused, and said to try again. The first try that it accepted came 2 to 5 s before the desk learnt of its gap, and withdrew those 20 for good.

**Cause.** It was a hole in the fix of [N7](n7-revoke-trusts-a-node-that-is-behind.md). A node counted as up to date as soon as a stream was open, though nothing had been heard on it.

**Fix.** After being alone or asleep, a node counts as alone until it has compared its events with a neighbour's (`Contact`). A hub is given no digests, so a minute in company does too. The tester's script then kept all 21 messages, in three runs of three. The opposite case, where company has just gone, is [N120](n120-desk-off-the-wifi-is-level.md).
