# P2. A kick or a demotion dropped what its target had said earlier across a split

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `UnwitnessedTalkTest`, `TalkByDateTest`, `KeepTest.allThatMetNoServerBeforeTheActCanBeReadEverywhereAndNothingFromAfterIt`, `FoldTest`
- **Cost:** a change of protocol: someone kicked from a public room can go on posting until their node hears of it, or with a modified client until they are banned or the room is closed. A closing names 20 more bytes for each chain of a kicked user. With a modified client, someone who is kicked from a closed room can have 32 backdated events restored within a day

The part about public rooms is fixed. For a closed room and for a demotion, [no fix exists](#why-the-rest-has-no-fix).

**How it showed.** A member of a public room spoke while cut off. Five seconds later a moderator on the other side kicked her, and she joined again. Her message reached the home server, and was withdrawn on every node.

**Cause.** A kick had the same cut as a ban: all that its author had not seen was rejected.

**Fix.** A kick made while the room is public cuts no *talk*: posts, deletions of one's own, and the joins and leaves that those rest on. Its subject could come back and say the same, so the cut protected nobody. It still ends the
membership, and still cuts moderation, settings and invitations. If the room is closed later, the closing's cut keeps the talk that it has seen and ends the rest, so kicking and then closing still keeps someone out.
The reproduction passes.

Keeping only what is ordered before the kick was the other choice. But the two sides' clocks need not agree, so it would still lose honest messages, and a liar picks the time anyway.

A demotion already leaves alone all that needed no lost level (`PowerTest.aDemotionWithdrawsOnlyWhatNeededTheLevel`). So in an ordinary room it withdraws no talk.

## Why the rest has no fix

Take a member M whose device holds the events S, and a moderator who, holding S too, signs K: a kick from a closed room, or a demotion below the right to post.

1. M is cut off, and at time *t*, before K is signed, writes *m*. The split heals.
2. M writes nothing. Long after receiving K, M takes a copy of the device that holds only S, sets its clock to *t*, and writes *m*.

An event is a function of the key, the events held, the clock and the text, so *m* has the same bytes in both stories (`KicksTest.aLateMessageAndABackdatedOneAreTheSameBytes`). Nobody else signed anything different.
Every node ends with S, K and *m* in both, and what a node shows must be a function of that set. So a rule keeps *m* in both or in neither. If it keeps it, M can repeat the second story for as long as the badge's allowance lasts:
whoever is expelled from a private room goes on writing in it, and a demoted announcer goes on announcing. Then neither act would bind.

What was considered, and not built:

- **Keep what is dated before the act, or a few such messages.** In the second story M picks the date. Stock clients and notifications show a late message as new, and one false announcement is enough.
- **Go by when a node received it.** Nodes receive it at different times, and would show different histories.
- **Let a witness vouch for it.** In the first story M may be alone, and has none. In the second, any node that has not yet heard of K would vouch in good faith.
- **Let a moderator restore it.** That is a new act with a new kind of event. A moderator can already invite or promote the author, who can then say it again.
- **Have the device prove when it signed.** Keys that are erased as time passes bind only an honest device, and M keeps a copy. A slow computation shows that an event was signed after some moment, never before one.

To say it again, the author needs the text. The app kept it only until the page was reloaded. Now the node gives a withdrawn message's text to its author, and to nobody else, and the app shows it with the reason.

**Review.** The proof was read, and holds. No way back into a room that is closed after a kick was found by reading. With public kicks treated as before, three cases of `KicksTest` fail.

**Since version 3 of the rules** the proof no longer applies, since it assumed that nobody signs anything more. [A server that had the message in time says so](../restoring-talk.md), and a moderator can restore one that met no server.

**After a kick, that now needs no moderator.** A server restores up to 32 events that are dated before the kick, within a day of it (`LateTalk`). They are labelled and notify nobody. It leaves out edits of older talk, and rooms in which only some may post, since a false announcement is the greater harm.

The kicking device could have signed that `KEEP`, but it may be a browser that is closed by then. A count for each server would let fifty gateways restore fifty batches, so each counts what all have restored.

**After a demotion, the moderator is now asked, and the author told.** Before, only an open room asked its node. The app of anyone who moderates a room, or has a withdrawn message, now asks about all rooms every 15 s. It notifies once, and the list of rooms says so until the talk is restored or declined.

A field in the sync would need no polling. But a room would have to be resolved again inside the commit of each withdrawn message, which is the cost that the servers' own search avoids by gathering.

What is left is the proof above: no node can tell such talk from a backdated announcement, so a person decides. Nobody is told while the app is closed.

**The last fix.** [Talk is now judged by its date](../talk-by-its-date.md), so all of it stays in its place, folded, with no server and no quota.
