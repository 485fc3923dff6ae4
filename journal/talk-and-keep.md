# Talk leaves the chain, and `KEEP`

## The problem

Two problems had one cause: a message was a link in its device's one chain, and a cut was final.

- To show a room's newest 199 messages, a newcomer needed 55,008 events, since each message needed all that its author had signed before, and all that those answered.
- A demotion, a kick from a closed room, a lost badge's revocation or an inviter's ban withdrew whatever its signer had not seen ([P2](bugs/p2-kick-drops-earlier-messages.md), [K25](bugs/k25-unseen-invitation-falls-with-a-venue-ban.md), N120). The proof that nothing could be done assumed that nobody signs anything more.

So version 3 takes talk out of the chain, and adds `KEEP`, by which a server or a moderator vouches for talk that a cut left out. [The protocol](../docs/protocol.md) has the rules.
The design came with trials on a model. This entry has the choices that building it forced.

## Waiting for a link: placement, or a third state

The design has talk *placed* at once, and *waiting*, unshown, while its link is missing.

| Option | For | Against |
| --- | --- | --- |
| A verdict `WAITING` | A pure function of the held set, whatever releases it | Verdicts are not stored, and waiting is transitive along links and targets, so each read would follow a chain. Every message that overtakes another would flip a verdict, which makes a stock client read the room again. Arrival numbers would no longer say when something was first shown |
| Not placed, and unplaced again when its release is lost | Exact | Nothing else ever unplaces. Readers hold ids of placed events everywhere |
| **Not placed, with a release that is never lost** | Receipts, arrival numbers, the feed and the store work as before | The release must not depend on any verdict |

The third was built. Only a server's `KEEP` releases, whatever its verdict: a moderator cannot see waiting talk, so she could not list it, and a revoked gateway can at worst let a message be shown before its predecessor.
An overdraft is the one thing that can take a `KEEP` away, since nodes hold different void events. So once a server's badge is overdrawn, no talk waits for its link. Time does the same at an overdraft.
Redactions and `KEEP`s wait for their links like all talk. Exempting them would let the next message overtake everything before them.

Two holes were found by reading, before any test:

- A release had no condition on time. A `KEEP` dated before a window would have released talk inside it on full nodes only. It must now be later than what it lists.
- A `KEEP` that releases also restores. A demoted user with a second badge could have posted with a dangling link, answered himself, and had a server restore the post. So `History.waitsForLink` is true only of talk that would be accepted anyway.

A window will need one more release, for links that are older than it. It must then decide what to do with talk that it has placed, and whose link turns out to dangle once the window has grown.

## The 33rd cut

A verdict reads 32 cuts, and beyond that relied on their being nested, which a window cannot check. The design's answer was that the 33rd keeps no talk.
Built like that, `LimitsTest.talkSurvivesAnyNumberOfDemotionsThatHadSeenIt` kept 32 of 96 honest messages: a speaker who is promoted and demoted for each session would lose all.

| Option | Result |
| --- | --- |
| The 33rd keeps nothing | Loses honest talk |
| Ignore all beyond the 32nd | A moderator demotes himself harmlessly 32 times, and no real demotion is ever read |
| **If the 32nd keeps it, the later ones are not read** | What that cut keeps was signed before it, so it is not backdated past any later one. 96 of 96 are kept |

## The link's two extra bytes

The design has "the seconds since" as a number, and no sequence. But `Gatherer` decides by the sequence whether to walk back along a chain, at a round trip a step, or to start a comparison.
Guessing the gap from times is a ratio of two exponentials, which calls one missing message "more than five" one time in six. So the link has a count modulo 256, and to pay for it the age is one byte on a scale of eighths, where a number of seconds takes two as a rule.
No rule reads either.

## Two ids with one link

Ten bytes are 2^40 signatures from a collision, which an author can afford. If a link meant "whichever came first", nodes would differ. So for a cut it leads to the lowest id, and `TalkCuts` starts again when a twin arrives.
For retention it means all of them, since the lowest could change after a node has refused the other. There a link is a node of its own, so retained talk takes about 150 bytes of memory where an act takes under 80.

## One parent instead of two

The new envelope averaged up to 131 bytes, against a limit of 128. Parents are only hints from which sync learns of a gap, and in a busy room most events had two. With one, seed 1 of `crowd`, `hall`, `crowd-links`, `forty` and `keynote-narrow` went from 130, 128, 127, 122 and 118 bytes to three fewer each.
The fear was that a concurrent message which nobody names would be found later. Over those five and `gateways`, on three seeds each, the geometric means were 0.95 of the old p90, 0.93 of the p99, 0.93 of the catch-up and 1.01 of the airtime, which is all within the draws.

## Which levels talk names

The first writer named the current levels whenever they differed from its basis's. Talk inherits from the join and not from the last message, so after any promotion in a room every message of every earlier member was 20 bytes longer, for good.
The second inherited whenever the join's levels were enough. That broke a promise: in a room whose right to post was raised later, a demoted announcer's honest phone cited the old levels, under which anyone may post, and so escaped the demotion.
The writer now inherits only if the right has not been raised since, and its author was never demoted.

## What it costs

- **A cut no longer waits for talk.** A node that gets a demotion before its subject's last messages hides some that it had shown, until they come. So demotions name some talk, as bans did. At 32 tips, 96 kicks spent an attendee's whole share, so it is at most an eighth of what the author can afford.
- **Kept lists are no longer written.** They made a ban exact for 14,400 events on a node that lacks some. Now it is exact for the latest 60, and a node that is further behind hides up to a thirtieth of the subject's talk until the next tip comes.
