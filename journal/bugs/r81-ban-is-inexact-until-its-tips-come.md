# R81. Until a ban's tips had come, backdated talk was shown, and a busy moderator's early deletions were not

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `PlacingTest.aBanStopsBackdatedTalkBeforeItsTipHasCome` and the five cases after it, and `Promises.doesNotGetRoundABan`, which has no exception again
- **Cost:** a ban takes 20 bytes for each event of its subject, up to 2.6 kB. An attendee's allowance then holds 103 bans of users with 20 messages, or 60 of users with 300; an organiser's holds about 265 of the latter. No format changes

**How it showed.** In an attack on the first fix of [P25](p25-ban-before-its-tip.md). The subject could lengthen the wait with a flood before the ban, and a browser's hostile host could make it endless with a made-up tip.
The second case needed no attacker.

**Cause.** A ban is placed before its tips, so that nothing waits for a flood. Without them, a node could not tell the events that lead to a tip from a branch that was signed later. It kept all earlier talk, and no action on others but the latest 32.

**Fix.** That exception is gone: a ban keeps only what its placed tips lead to, so nothing that is signed after it is ever shown, however long the flood. To keep what it should, an honest ban names every event of its subject,
within the share of tips that a subject could already make it spend. These are whole ids, so there is nothing to grind. What happens beyond that share is [R83](r83-ban-of-a-heavy-talker-hides-a-few-events.md).

Two things keep so many tips cheap. A tip that keeps nothing new but itself does not make a node judge the room again. And sync leaves a ban's tips to the catch-up if more than five are missing:
256 of them, fetched as live talk, delayed the moderator's next message by 48 s in `HeldUpTalkTest`.
Even so it took up to 18 s in ten seeds, for the size of the ban. With 128, the limit now, it takes 2 to 5 s.

Once its tips have come, a ban keeps just what it did before, so stored histories keep their verdicts.

**Review.** The size of a ban broke two things, which are fixed: [R85](r85-talk-goes-behind-a-backlog.md) and [R86](r86-bans-tips-crowd-out-its-needs.md). With frames of 100 bytes, a ban and the next message took 2 to 13 s.
No honest moderator overdraws by banning, since her device stops at a third of the allowance. But one who bans seven heavy talkers within seconds counted as flooding, which was [R88](r88-moderators-talk-waits-after-several-bans.md).
The promise that lost its exception is stricter for it. The case that was removed from `PlacingTest` held that a second ban stops backdated talk, and the first ban now does.
