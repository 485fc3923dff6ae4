# R85. Talk that came just after a ban, or in a burst, waited for the whole of a backlog

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `HeldUpTalkTest.aModeratorsTalkDoesNotGoBehindABacklogForTheSizeOfHerBan`, `norDoesTheLastOfADozenMessagesThatComeAtOnce`
- **Cost:** such talk ends its parcel early, which takes a few more spare shares

**How it showed.** In an attack on the fix of [R81](r81-ban-is-inexact-until-its-tips-come.md). A gateway was broadcasting 2,000 long messages to its hall, and a moderator banned their author. Her next message took 226 s, where it had taken 2 s.
With no ban, the last of a dozen short messages took 49 s behind 3,000 others, and did so before that fix too.

**Cause.** While a hub sends catch-up, it queues at most five frames of talk, and sends the rest as catch-up too. That went to the end of the line. A ban of 2.6 kB is a dozen frames by itself.

**Fix.** Such talk goes into the next parcel if the line begins with a backlog. It then takes 4 to 7 s. A rush with no backlog before it stays in its order.

**Review.** Both tests fail without the fix. No other attack was tried.
