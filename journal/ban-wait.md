# When a ban waits for catch-up

A ban withdraws whatever its author's node lacks. So a node that lost its disk must catch up first, or it withdraws what its moderator had already seen.

**The problem.** Healthy moderators were refused 4 of 18 bans, and fuzz seeds 40119 and 48883 left a ban or a promotion unanswered for 15 and 54 s. A trace of each refusal showed two causes.

1. An empty store counted as a lost one, so a new device doubted itself for ten minutes. The node is told whether its key has run before, and now uses that.
2. After a plain restart, any neighbour's unsigned claim to be ahead held up a ban, for a minute after the last repair. In both seeds the neighbour was lying.

**Options for the second.** A node cannot tell a plain restart from an old copy of its disk, if it signed nothing after the copy.
- Never wait without a sign of loss. Such a moderator's ban would then withdraw all that she saw after the copy. Not tried.
- Wait for any claim, as before. A liar can stop moderation.
- **Chosen:** wait only while signed events from before the start keep arriving, with 14 s allowed for each. A restart is promised an answer within 15 s.

A known loss keeps the old, longer wait. Both seeds now pass, and are kept as regression scenarios. So do all of seeds 40001 to 43000, with the generator of `d48f5ae`.

**Since then** a node [can tell a restart from an old copy](bugs/k9-fuzzer-extras.md), and waits only after the second. On a link so bad that no earlier event comes for 14 s, a ban from an old disk still withdraws what had been seen.
