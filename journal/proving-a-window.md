# Proving a window whole

**The problem.** [The pull](the-pull.md) could call a window whole when it was not, which [held back its release](holding-back-the-pull.md). Five causes had been mended, each with a rule of its own. The kind had not: a page was believed from a holder that might be behind.
On the third day's seed 61, a stranger with 217 of a room's 414 events gave a newcomer its first page, and the window lacked 197 messages.

## The options

| Option | Verdict |
| --- | --- |
| Believe only keepers | A keeper can be behind and not know it, and a cut-off hall may have none |
| The holder checks its own page, and lists its loose ends | Needs no change to events. But the asker cannot check it, since talk cited joins, which pages leave out. So it stops no liar, and the asker must remember what was excused |
| Pages carry the joins between messages | 5,000 joins in 20 s would hold up every page |
| Events cite all heads, as in Matrix | Exact, but up to 8 bytes more on nearly every message of a busy room |
| **Talk cites talk, and the asker follows the citations** | Chosen. It costs no bytes as a rule, trusts nobody, and is a function of the store, so a restart loses nothing |

**The rule:** a window reaches back only to the last accepted talk whose parent or link is missing. A holder's page or word only sets a goal.

It replaced six special cases: the search for holes in `GapEvidence`, the check that a newest page reaches the window, a server's holding back of pages in a backlog, a holder's refusal while eight events wait, the provisional start, and the trial closing in `StrandedTalk`.

## What one parent cannot show

After a split, the side that did not have the last word is cited by nobody. So talk also cites the end of the longest other branch among the last 16, if that has four or more. Talk that merely crosses on the air makes shorter branches. That missed a branch that came late, and [was replaced](citing-late-branches.md).

Links count too. Without them, a window that first opens narrow releases talk whose link is missing, and may then widen over that link in the same commit, which breaks a sender's order.
A link counts only against the goal at which its talk was first looked at. Its age is rounded, so checking it against every later page would cost a round trip for each author in doubt.

## What no parent can show

The first version passed every fuzzed seed, and broke the promise 16 times in `summit-links`. There 500 people post within 9 s, so nearly every post is cited by nobody. Phones that had a part of the rush gave pages with no loose end, which lacked 20 to 100 messages.

| Option | Verdict |
| --- | --- |
| Talk states how much its author has seen | Exact, but a new field in the signed form, and of no use until the window covers all that was counted |
| Only servers give pages | A venue without one would have no windows |
| **Notice the rush, and there also ask for a fresh word** | Chosen. Elsewhere the proof stands alone |

Three things were needed beside the keeper's word. It must be fresh: a page that a cut-off gateway gave a minute ago says nothing once the internet is back. It must count the later talk, since the part that is already in the window can gain holes.
And a phone that has none of the rush sees a plain chain, so the first words after a rush cite three parents. Those who post during it pay nothing.

Closing a gap over a rush still rests on a keeper's count and on links. A member that is receiving a backlog now declines to be a keeper.

## What cannot be known

A parent that is lost with its phone looks the same as one that is withheld. Never giving up would let one made-up parent keep every gap open for good. So a keeper's word is taken, but only after a minute's search.
A waiver signed by a server would be exact where there is one. It was not built, since a venue without servers would still need this rule beside it.

## Other findings

- **A phone whose digest matched a partial neighbour's took itself for whole,** and never pulled its own room. `LoneOnlinePhoneTest` had passed by its draw. A digest now says whether its sender has missed events.
- **The pull could fall asleep with a gap open,** if the page came after the join and no neighbour's digest differed. A page that counts more than the phone holds now starts a sweep.
- **Seed 90** skipped 19 messages, where 20 is the least. The count took waiting messages for missing, though the move itself released them.
- **Seed 15** was the checker's fault. A new phone was asked to leave a room before it had joined, and rightly refused once it knew the room. By then its join had been asked for, and the checker went by the time of the refusal.
