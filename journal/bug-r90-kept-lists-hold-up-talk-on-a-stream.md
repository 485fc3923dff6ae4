# R90. A few bans of heavy talkers held up everybody's talk on a thin uplink

- **Status:** open
- **Found by:** a tester of the fixes
- **Test:** `HeldUpTalkTest.theListsOfSeveralBansCrossAThinUplinkOnceAndBehindTalk` (expected to fail)
- **Cost:** none
- **Known issue:** if several users with thousands of messages each are banned at once, everybody's messages can take up to a minute to cross an uplink of 100 kbit/s, and a new phone on such a line can wait two minutes for that room's new talk. Nothing is lost. Leave half a minute between such bans.

**How it showed.** A moderator at the home server banned three users with 8,000 messages each. Their lists took 240 kB, but a gateway's idle line of 100 kbit/s carried 850 to 1,700 kB, and a bystander's message took 18 to 55 s instead of 0.2 s.
With two bans it took 14 s. It came with the kept lists of [R83](bug-r83-ban-of-a-heavy-talker-hides-a-few-events.md).

**Cause.** A ban arrives as news, so its lists are asked for as talk. `Server` turned them into catch-up only on a broadcast link, so on a stream they stood in the queue of talk.
One list takes 1.3 s of such a line. The asker repeated its request meanwhile, and each list was sent three to seven times.
