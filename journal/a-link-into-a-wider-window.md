# A window widens over a link that it lacks

## The problem

In `audit faults --seed 31`, on real processes, a wiped phone called a window whole that lacked one message for 5 s.

| Time, in s | What happened |
| --- | --- |
| 218.2 | x1613 is sent in a split hall |
| 235.8 | Its author sends x1835, which links to it |
| 279.6 | The wiped phone opens a window at x1663, of 222.7 s. It has x1835, whose link rightly points into the gap |
| 305.7 | The phone moves to the other hall |
| 312.1 | The window widens to x1545, from before x1613, and lacks x1613 |
| 317.4 | x1613 comes |

## The cause

`LooseEnds` decides once, when it first sees a message, whether its link must be sought. A link that points to before the goal of that moment is passed over, and is never looked at again when the goal moves back.
So a wider window is proved by the parents, and only by those links that were inside the window when their messages came. It has a hole if the older page's holder lacks a message that nothing but such a link points to.
The proof for closing a gap has the room's beginning as its goal from the start, and is not affected. So the hole ends when the gap closes, at the latest.

`ProvedWindowTest.aWindowDoesNotWidenOverALinkThatItsHolderLacks` shows it in virtual time, and fails without the fix. The audit's times fit, but its record does not say who gave the page.
[Three earlier runs](windows-that-stayed-open.md) broke the lab's promise on windows for a wiped phone. Their records are gone, so they may have another cause.

## The fix

Talk whose link points into the gap is kept in a queue, by the time of that link. When the goal passes that time and the link is still missing, the talk becomes a loose end.

| Option | |
| --- | --- |
| Seek each link that may lie in the wider window | Chosen |
| Seek only those that surely do | It saves queries, but a link's age is known only to an eighth, so holes would remain at the window's edge. Not built |

**The cost.** A link that may be inside, and is just outside, takes one more query. Scrolling through 360 messages of 20 uneven authors took seven queries in place of six, on one seed. A link that is lost for good now holds scrolling up for a minute, as any loose end does.

## What was run

`ProvedWindowTest.aWindowDoesNotWidenOverALinkThatItsHolderLacks` fails without the fix. The build's gates have run with it, but the audit and the fuzzer's range have not. That the lab's three runs had this cause is a guess.
