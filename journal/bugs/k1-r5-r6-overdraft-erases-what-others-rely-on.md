# K1 (R5, R6). A badge could erase other people's messages, and undo its own bans, by overdrawing its allowance

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `RetentionTest` in `room` and in `node`, `LateFloodTest`, `OverdraftTest`, `AllowanceTest.anOverdrawnBadgeLosesAllThatNobodyRetainsButAReplyStays`, `OldHistoryContract`
- **Cost:** a hostile badge can add three allowances to a disk, not one, and a staff badge more; ten hostile badges took 103 MiB of heap, where they took 56; schema 7 adds a row for each event that cites another badge; the rules of placing change, so nodes must be upgraded together

**How it showed.** A badge signed 32 long settings, which need not be accepted anywhere. All talk in its rooms then vanished, and so did the talk of its guests. Its bans and deletions were lifted.
A thief could do this after the badge was revoked, and so erase what the revocation had kept. Someone banned from the venue could sign in again.

**Cause.** Nodes stop storing an overdrawn badge's events at different points, so all of them were void, whoever relied on them.

**Fix.** An overdrawn badge's event is void only if nobody **retains** it: see section 3.1 of the protocol. A guest's join retains her invitation, and a cut retains what it keeps. Ids are hashes, so later signing changes nothing of that.
Each badge has a budget for what it retains, or one accomplice could have a flood of any size stored. All the reproductions of K1, R5 and R6 pass, and the assertions that a guest's talk stays are back in `AllowanceTest`.

- A join names the earlier invitations that its own goes back to, and so do revocations. A guest therefore stays even if her inviter and his inviter both overdraw.
- A revocation has no budget, and may name void events. So one that is made after a thief has overdrawn the badge brings its owner's messages back.
- An organiser's budget grows with the number of overdrawn badges, so no number of flooders exceeds it by being banned.
- A `CREATE` has the time 0, since an event of an overdrawn badge's room may be placed before its creation is held.
- A node reads only the events that cite the overdrawn badge, by the table `citations`, and each retained event once. `CostFuzzTest` now counts the rows that a visitor is given, and has four graphs of retention, one with 3,000 retainers.
  Its bounds are unchanged. One cost is outside them: once all badges together retain over two allowances, each one's part is added up separately, in memory, at each start. That grows with the number of honest retainers too.
- A chain is known to be retained only from its end. `RefusedEvents` keeps the last megabyte of refused events, so a late node needs 8 s for 100 of them on simulated Bluetooth, where a round trip for each took 7 minutes. Beyond that megabyte it still takes a round trip for each.

`LateFloodTest` lets a badge that is revoked or banned from the venue sign anything and then overdraw, and holds that no other user's verdict changes. It has two exceptions, and neither hides a message.
Nobody need hold a void event, so a reaction to one falls with it, and a hostile reply that was rejected for coming before it is accepted. And whatever waited for an event of that badge that can never be placed is placed, which no honest event does. Each story is also checked with those events left out, and an accepted message is never excused.

**Old stores.** Every migration now places all events again: see [migrating a store](../migrations.md). A gateway's folder and its backup, both written by `6803a93`, were also opened by hand with real processes. A first start with 200,000 events in SQLite took 9 s of processor time, where a later one took 3 s.

**Considered, and not built.**
- Keeping every grant and ban. See [what cannot be kept](r20-what-an-overdraft-still-voids.md).
- Charging what is retained to the retainer's own allowance. Flooders would then overdraw the moderator who bans them.
- Following auth events from one overdrawn badge to another. An invitation could name an accomplice's flood that the guest never saw, and so exceed her budget.
- Letting only cuts retain. Any inviter could then erase his guests until staff acted.

**Review.** Random histories with overdrafts were delivered in any order, in batches and with restarts: 3,250 to SQLite and 569 to PostgreSQL. Each ended with the accepted events of the reference model. 2,100 SQLite stores that `6803a93` wrote from random histories, with no overdrafts, opened with every event, and with the places and verdicts of a new node.
Three attacks succeeded: [R60](r60-two-overdrafts-void-a-kicks-cut.md), [R64](r64-retained-events-reset-a-room.md) and [R66](r66-restore-drops-retained-events.md). All are mended, and so is [R70](r70-overdraft-voids-a-lowered-right.md). With retention taken out, 17 cases of `RetentionTest` fail.
