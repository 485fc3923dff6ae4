# Only a ban hides talk that is dated before it

**The problem.** A cut has two jobs. It takes authority away, which must be exact, and it hides text, which need not be. So a kick, a mute or a lost badge hid all that its subject had said beyond a split ([P2](bugs/p2-kick-drops-earlier-messages.md), [KB5](bugs/kb5-two-bans-fall-and-talk-stays-withdrawn.md), [R83](bugs/r83-ban-of-a-heavy-talker-hides-a-few-events.md)). Servers tried to undo that by five rules with three quotas, and none of them helped talk that had met no server.

**Options.**

| | |
| --- | --- |
| Only a ban withdraws talk | A demoted announcer goes on announcing, and a kicked member goes on writing |
| All withdrawn talk stays, folded | A banned member keeps a voice behind one tap |
| Any server may extend the cut | That is `KEEP`. It does nothing for talk that met no server |
| Talk is accepted by its date alone | Tried as a prototype. It is right for honest clients, but a modified one can backdate a real announcement, and 18 stories of the rules failed |
| **By its date, and folded; a ban stays final** | Chosen. [The protocol](../docs/protocol.md#55-talk-by-its-date) has the rule |

**What each part gains.** Of 300 earlier messages that met no server, these can be read. One from 2 s after the act is hidden in each case.

| | Before | Now | By |
| --- | --- | --- | --- |
| After a kick from a closed room | 32 | 300, folded | The date |
| After a mute | 0 | 300, folded | The date |
| After a lost badge | 0 | 300, folded | The date |
| After a ban that was lifted | 256, once a server had them | 300, with no server | Lifting, which replaces pardons |

An author's own deletion now counts with no server, where it took a `KEEP`. A server no longer resolves a room again for each message: it asks which acts stand against it.

**Smaller decisions.**

- *A verdict, and not a flag beside one.* `UNWITNESSED` is not accepted, so every caller that was not changed treats such talk as withdrawn: it cannot notify, be a banner or move a clock by an oversight. Folding and unfolding are then changes of verdict, which clients already hear of. Verdicts are not stored, so no format changes. The price is that it no longer says which cut was at work.
- *Both clocks.* By the order's time alone, one message from the future in the moderator's hall puts her act off. The lower of the talk's time and clock is compared with the act's clock, since a phone that knows its clock to be fast says so by an earlier time. A hostile author can choose both anyway.
- *What lifts a kick.* "Its subject may post now" was the first idea. A second kick would then hide again what the first one's lifting had shown, so an accepted invitation lifts it for good. "The room was public at some later point" was the second. A kicked user could then talk for ever by her first join, once the room had been opened and closed. So an opening lifts it only while the room stays open. And an invitation counts only from its anchor on, or one from before a kick would let a banned accomplice bring her back.
- *A grant that fell with no cut.* With nothing to compare, an overruled promotion would let its holder add folded text to the present for ever. It is dated by the levels that overruled it. Only what was struck by an act that then fell has no date, and is folded whenever it was said.
- *A fallen grant keeps two acts,* the earliest by each clock. Sets of all would take memory quadratic in a chain of invitations.
- *A late deletion is unwitnessed too.* Accepted, a banned user's deletions would move the room's order clock and fill its pages. They were first given in every sync, and `FollowingTest` showed that a client's copy then differed from the pages. Now the deleted message comes again instead.
- *A server still vouches for the guest of a banned inviter.* It was to be left to a moderator, but the acts behind a fallen join are known anyway.

**Costs and limits.**

- A modified client can add folded text to a room's past until it is banned. What it dates outside a ban shows plainly once that ban is lifted.
- A ban for spam hides what the moderators had not seen only while it lasts. An unban brings that back, in stored histories too, where a server used to refuse its pardon. What they deleted stays deleted. To keep the exception, a verdict would have to depend on all deletions of its author's talk, which a phone with a window does not hold.
- Someone who is banned can delete her own messages at once, where a server had let 256 such deletions through.
- A revocation has no place in a room's order. Where that order runs ahead, the last talk before a lost badge, as far back as the lead, is hidden and not folded, unless a server had it.
- A stock client that shows no formatting shows folded text plainly, and every stock client shows its file.
