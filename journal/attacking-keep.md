# Attacking KEEP, links and official joins

**The problem.** A server's `KEEP` is believed, so whatever makes a server sign one is a way round a cut. Someone who had written none of it read the code, and then attacked two gateways and a moderator's phone, as real processes in the audit's namespaces. The events were made by hand, and uploaded through `/events`. For a split, the moderator's phone and one gateway left the hall, and only the phone came back.

## What broke, and is mended

Each has a case in `HostileKeepTest`, and all of those fail on the build before.

| Attack | What happened | The cause | The change |
| --- | --- | --- | --- |
| A demoted user, in a hall that has not heard of it, posts with a made-up link. A second badge reacts | After a minute the gateway released the message, and it stood for good | One `KEEP` both released and restored. The guard asked only the gateway's own history | A `KEEP` that lists `VENUE` only releases. A third value of "by a server" would be plainer, but changes every codec |
| She dates one message an hour ahead, in the moderator's hall only | What she said 20 and 50 s after her demotion was restored | The act's time less the room's lead dates the act. The gateway did not know that lead, and signed before its order clock had even taken in the act. An honest fast clock does the same | It waits, for a minute at most, while an act is in doubt, and asks the room's members for the clock |
| A kicked user deletes her earlier messages, and gives reasons | The reasons were shown everywhere. The audit found this, with no attacker | A deletion of a restored message was restored whenever it was made | A late one is restored only if it gives no reason |
| A room's creator bans and unbans a member 16 times, each time leaving out one more message | That member's honest message in an organiser's room was then withdrawn, although the gateway had it | One account for each person | One for the staff's rooms, one for the rest, and one for an overdrawn moderator's acts. So a person can cost a server twice what she could, about 220 kB |
| 300 messages across a split, and then a deletion of one that the moderator had seen | The deleted text came back | The first 256 were listed | Deletions go first |
| A backlog trickles in after an unban | Each commit cost one of 16 `KEEP`s. Two gateways between them restored all 25 on real processes; one alone, in the story, did not restore 60 | | Each `KEEP` makes the next wait 2 s longer |

**What failed.** For the message from the future, waiting alone did nothing, since a host asked only hosts and the only witness was a phone. Falling back to the act's wall clock while a lead is in doubt was written and dropped. It gives up the talk that a slow moderator withdraws, and does nothing against a push that is shorter than the split, which leaves no lead to see.

## Two more, mended later

**A second loss of the same right.** She is demoted or kicked, let back in, and demoted or kicked again out of a gateway's hearing. She then cites her first grant. That gateway sees withdrawn talk by someone who may post, and restored up to 256 messages for good.

- No policy of the server can help, since the honest case looks the same to it: a phone in a corner that has heard of neither act.
- Making every server's `KEEP` yield to acts that it had not seen would withdraw talk that came in time, for good if that server has died since. That promise matters more.
- So only a *pardon* yields: a `KEEP` that lists its room, which a server signs for talk that it restores only because the author may post again. It lists the last removal, demotion and closing that it knew, at 80 bytes. An act that was made after the pardon does not count, since the talk is then older than the act. A server that learns of a harmless act which it had missed signs again.

**Talk that a server held but could not place.** The second message came before the demotion, and its link only afterwards. Both stayed withdrawn, since the arrival log counts from placing. A time for every held event would cost a new gateway two million notes. But a link is a hash, so the newest message dates all that it reaches: eight marks for each author are enough, and only for talk of the last hour.

## What is open

- **A late deletion.** If it was made after a kick, and gives a reason, it is withdrawn and the text shows again ([R103](bugs/r103-late-deletion-is-withdrawn.md)). A moderator must delete that. Past 256, an edit waits for a moderator too, and the earlier text shows.
- **A lead that nobody can tell.** If no host or member who saw the act on time answers within the minute, or a member lies first, the act is dated too late, as before. Up to 30 s of lead raises no doubt.
- **The list for moderators goes by the author's word.** Messages that were backdated after a demotion were offered, beside honest ones. That is why a person decides.
- **A room's creator can still spend** her members' accounts for attendees' rooms, and with 50 of them a gateway's share. This was reckoned, and not run.

## What held

| Tried | Result |
| --- | --- |
| Talk after a demotion: plain, backdated, an edit, after the split had healed, and with the gateway killed in between | Withdrawn. What came before was restored |
| A made-up link and a second badge, at a gateway that knows of the demotion | Never released |
| A `KEEP` by the demoted moderator, by a member, and by either as if a server; `/restore` by a member and by the gateway's own user | Rejected or refused |
| Dangling links, far times, and acts that name talk, before a ban | The ban was signed and in force at once, and others went on talking |
| 21 odd bodies, up to 16,000 bytes, each as a message, an edit, a reaction, a message in a thread and a name; targets, roots and lists of the wrong sort; one signature on two texts | No node died. Both kinds of sync, threads, relations and search answered, and three nodes had the same 99 events. Two ids with one link take 2⁴⁰ hashes, and were not made |
| An attendee joins by her own enrolment, or by an organiser's, and bans the creator | An ordinary join, and the ban is too low |
| An organiser joins a room that was never public: plainly, by a rule of her own, and by another room's | Not invited. Messages, state, members, context, search and sync gave her nothing |
| Messages and a deletion by 97b06091, then an upgrade, more talk, a kick across the split, and a killed gateway | All before the kick was restored, the deleted text stayed deleted, and what came after was withdrawn |

## The audit

`audit/outside/check ./harbor faults`, once for each seed, on the build before these changes and on a busy machine. The waits held all the same.

| Seed | Broken | The cause |
| --- | --- | --- |
| 73101 | "a closed-room kick drops nothing", 6 of 12; "a demotion drops nothing", 3 of 12 | No server had them. Six were said in a corner with no gateway, and three were still only on their phone when the act was made |
| | "closed-room kicks hold", 30 of 137 | Two late deletions with reasons, as above |
| 73102 | The same two "drops nothing", 12 of 12 each | No server had them. All 24 were said in a corner, and were still only on their phone when the act was made |
| 73103 | "a demotion drops nothing", 6 of 18 | No server had them. All were said in a corner, and left their phone only after the act |
| 73104, after the changes | "a demotion drops nothing", 12 of 14 | No server had them. All were said in a corner with no gateway, where six reached another phone |

The first five attacks were run again on real processes after the changes, and failed.
A lost badge's revocation was not attacked by hand: the rig's gateway imported the venue's file, and so heard of it across the split.
