# R83. A node that was far behind hid a few events of a banned heavy talker, and after a lost disk for good

- **Status:** partly fixed
- **Found by:** a developer, while fixing R81; a tester of the core showed that it can last for good
- **Test:** `HeldUpTalkTest.aHallThatGetsABanBeforeItsSubjectsTalkHidesNoneOfThatMeanwhile`, `ListedSanctionsTest`, `BrowserKeyTest.aBrowserBringsItsHostsListsAlongWithItsBanOfAHeavyTalker`, `KeepTest.soIsABanThatOvertookTheTalkOfAGatewayWhichThenLostItsDisk`; the limit: `ListedSanctionsTest.aBanOfMoreHidesSomeOnANodeThatIsBehindUntilItCatchesUp`
- **Cost:** a ban, kick or mute of a heavy talker waits for 10 bytes of each message, 48 kB at most, and so does every phone that opens the room. If the talk that an act names is lost, its subject can have up to 128 backdated events restored in the 15 minutes after it
- **Known issue:** a ban of someone with over 4,800 events in the room, or the revocation of a stolen badge, can hide up to a thirtieth of that talk on a node that is far behind, until it catches up. If the later ones are lost for good, the home server restores up to 128 under a ban, and a moderator the rest.

**How it showed.** It was what was left of [P25](p25-ban-before-its-tip.md) and of the deletions in [R81](r81-ban-is-inexact-until-its-tips-come.md). Then a ban overtook 600 messages on a slow uplink, and was called "reached home".
The gateway lost its disk, and up to 14 messages that the home server held were withdrawn on every node, for good.

**Cause.** A ban does not wait for its subject's events, and has room for about 125 ids. A node cannot tell the events after the last tip that it has from a branch that was signed after the ban.

No digest in the ban can do it all. Let the subject's chain be *e*₁ … *eₙ*. A node may hold any prefix of it and the ban, and must accept the prefix's last event but refuse any other that the subject signs in its place.
So the ban must be a filter that passes all *n* events. Each event has a salt, so whatever it says, the subject could have signed it in any of 2⁶⁴ ways. Suppose that the filter passes at most a share ε of those at each place.
One ban then fits at most a share εⁿ of the possible chains, and every chain needs a ban, so there are at least ε⁻ⁿ bans, and some have *n* log₂(1/ε) bits. An event has at most 131,072 bits.
So a ban that is exact on every node must wait for a number of bytes that grows with its subject's talk.

**Fix.** It now does. Its author first signs **kept lists**: events that hold a salted 10-byte digest of each of the subject's events. The ban names them in `after`, waits for them, and keeps what they list (`KeptLists`, and section 5 of the protocol).
A browser's host signs them for it, about 320 kB at most for one guest in a run, and the browser carries them like its other needs. A ban from the venue lists its subject's actions on others.
Verdicts remain a function of the set of events, and nothing that is signed after the ban is in a list. Older bans have no lists, so stored histories keep their verdicts.
A receipt for a ban covers its lists. It still does not cover the tips, but the ban no longer withdraws anything for lack of those.

The lists are sent as catch-up, in parcels, behind talk and ahead of any backlog. Sent as talk, 21 hostile ones held up everybody for over 30 s. Sent as ordinary catch-up, they made the ban wait for the flood.
This is how long the moderator's next message took, in seconds, while the subject's talk was still on its way to a hall on Bluetooth. The ban takes as long, and the subject's new talk shows until then.

| The subject's events | Way to the hall | Before | Now |
| --- | --- | --- | --- |
| 600 | a gateway's broadcasts | 5 | 5 |
| 3,000 | the same | 4 to 10 | 7 |
| 12,000 | the same | 4 | 19 |
| 12,000 | those, and a second hall | 9 to 17 | 26 to 41 |
| 2,000 | connections | 2 to 5 | 13 to 23 |
| 2,000 | a real phone's radio, which broadcasts 20 kbit/s | 3 | 37 to 61 |

**What is left.** Nine lists hold all that an attendee signs honestly. With no limit, a flood could put off its own ban for minutes, which was [R4](r4-one-badge-holds-up-talk.md). Beyond the lists a ban goes by its tips, as before:
they are at the actions on others, the latest events, those before the longest pauses, and at even steps.

Each case that is left is a limit that keeps something worse away. Raising one moves the case, and does not end it.

- *Over 14,400 events.* By the argument above, an exact ban grows with its subject's talk. So the choice is between this limit and a flood that puts off its own ban.
- *A fifth ban of one person.* A verdict may read one list of 16 kB for each ban, and a hostile moderator can sign dozens of bans. The limit is also a rule of the protocol: builds with different limits would give different verdicts on the same events.
- *An allowance that is nearly spent.* Lists count against their signer's share like any other event. Without the reserve they would leave none for the ban, or for a host's own work. To refuse the ban instead would leave a room with no defence.
- *A browser's 320 kB.* The host signs the lists before it knows whether the browser will sign the ban. To count only drafts that were never signed would not do: one guest's allowance holds about 90 real bans of heavy talkers, whose lists would take 13 MB of the host's.
- *A ban by an older build.* A signed ban cannot gain lists. A second ban with lists does not help, since an event must be kept by every ban of its sender, and stored histories rest on that rule.

**Considered, and not built.**

- *Going on showing what was shown before the ban came.* Two nodes with the same events would differ, and for good if a tip never came.
- *A Merkle root in the ban.* Each node would need a proof for its own prefix from someone who has the whole chain, and could not take the ban in while it is cut off from those.

The reference model does not have the lists, so no random history of `ConvergenceTest` holds one.

**Since version 3 of the rules** no lists are written. A cut is no longer final, so the lasting case has a remedy: [a server mends](../restoring-talk.md) a kick's or a demotion's cut by itself, and a moderator a ban's. The passing case is back for every ban of a heavy talker: of 3,000 messages, under 100 are hidden at any moment of a catch-up. In return three bans of heavy talkers cross a thin uplink in 12 kB, and not 150.

**Since version 4** the lasting case is mended for bans too. The rule of [KB4](kb4-ban-withdraws-what-its-node-lacked.md) was not enough, since talk that a ban overtakes reaches the home server too late. But a tip that never comes shows that the ban's author had seen more, so the home server then restores what is dated before the ban (`LateTalk`).

The passing case stays, and its strict test is back as one that is expected to fail. By the argument above it excludes `severalBansOfHeavyTalkersCrossAThinUplinkOnceAndHoldUpNoTalk`, which allows 20 kB for the bans of 15,000 messages. At 11 bits a message, their author would find one that passes in some 2,000 tries.

**Spans were built, and not kept** ([the patch](r83-spans.patch)). A cut gained 20 bytes for each chain that it could not name in full: the time of its end, and how many events came before. Until that end was placed, the cut kept all talk that was dated before it, up to that count.
No honest message was then hidden by a ban, kick, demotion or retirement, with or without a server, and stored verdicts stood. `PlacingTest.aBanHidesNothingThatItKeeps` and 24 random stories passed. The hall's test was not run with it, and one of the patch's own tests has a faulty set-up.

But on a node that was behind, a modified client could show backdated posts in place of its own backlog, which fails `PlacingTest.howeverLongTheFloodAndHoweverMuchOfItHasCome`. By the argument above, a rule has two of these three:

| Design | Hides nothing | Binds at once | Small |
| --- | --- | --- | --- |
| Tips alone, as now | no | yes | yes |
| Spans | yes | no | yes |
| Kept lists | yes | yes, once they have come | no |

To keep only what a node held before the ban came would pass both tests of the rules, but two nodes with the same events would then differ.

**The lists are back** (`KeptListBuilder`, `KeptListSigner`), and the hall's test and the browser's are as strict as at `97b06091` again. Kicks from a closed room, mutes and bans from the venue have them too, and so does the demotion of a moderator who has deleted much. A first form left out the events that the cut names. But paying for the lists lowers the number of tips that an attendee can afford, so the second cut named others.

**Why three lists, and not nine.** Two tests have since come to hold floods to a budget: three bans of 5,000 messages each must cross an uplink in 20 kB, and a new phone must read a room with four bans of 8,000 in 80 kB. By the argument above no exact ban meets those. So the line was drawn just below them, at 4,800 events of one person in one room, which is one every 18 s through three days of eight hours. Above it an act has no lists, since a part of them would delay it and still hide some.

**Kicks, mutes and lost badges** hide nothing any more. [Talk is now judged by its date](../talk-by-its-date.md), so it is folded meanwhile.
