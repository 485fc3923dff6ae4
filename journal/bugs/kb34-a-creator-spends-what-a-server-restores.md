# KB34. A room's creator can use up what a server restores for its members

- **Status:** partly fixed
- **Found by:** [an attack on `KEEP`](../attacking-keep.md)
- **Test:** `HostileKeepTest.norWhatTheyNeedInAnotherAttendeesRoom`, `DatingTest`; the limit: `DatingTest.aFastClockThatHadNobodyToAskLetsTalkFromAfterItsBanBeRestored`
- **Cost:** a badge can cost a server one more account, about 110 kB
- **Known issue:** an act whose clock ran ahead, on a node that had nobody to ask, has messages from after it restored. Since [KC9](kc9-server-restores-only-256.md) that is no longer bounded at 256. A moderator can delete them.

**How it showed.** Ben bans Ana from his room without having seen her 256 messages, and the gateway restores them. It then restores nothing of hers in any other attendee's room.

**Cause.** All attendees' rooms share one account for each person.

**Fix.** What a member's account cannot pay for in an attendee's room, the creator's account does, up to 256 messages of that member there. So does talk that is listed again, with which a creator could spend what was needed in the staff's rooms. A hostile creator now harms only his own rooms.

An account for each pair of creator and author would let a few badges spend the server's whole allowance, which it needs for receipts too.

**The clock that ran ahead has no fix, unless its node has learnt the time.** Such a node now [dates its acts by that](../dating-by-the-venue-time.md). The rest is a limit. A gateway that is cut off accepts a message at 10:05, and later gets a kick that is dated 10:10, from a moderator who is gone. Either her clock was right, or it was ten minutes fast. The gateway holds the same bytes and has seen the same, so it restores in both cases or in neither. Losing delivered talk is the worse error, and a moderator can delete what came back.

The fuzzer's seeds 910087, 911059 and 911313 show it with bans. In each, the clocks had not yet agreed, and the ban is dated minutes or more ahead of the gateway's time. To go by the talk's own date as well would mend only a part of the first, since the rest is dated before its ban.

**A slow home server does the same,** on the seeds 1101597, 1300712 and 1301527. The gateway has taken that server's time, and the moderator, who is out of its reach, has not. In the last two the server is 3,382 and 101 s slow, and the ban reaches the gateway 107 and 66 s after it was made, still dated ahead. With that one clock set right, no talk from after the ban is shown.

**Left to try, for an act that arrives still dated ahead.** Vouching for nothing against it would hide talk that a server had in time, whenever a moderator's clock is two seconds fast. Judging it by the server's own wall clock would mend the slow home server, but lose talk where that clock is the wrong one. A sort of `KEEP` that only folds would err in neither way, and needs a rule and a checker that knows folded talk. None was built. A server whose own clock has gone back [does wait for the time](se11-restart-keeps-wrong-arrival-times.md).

The fuzzer now tells this limit from a fault. After such a failure it repeats the run, and notes when each node first held each event (`RestoredTalk`). It adds a line `LIMIT` only if every such message was listed by a `KEEP` of a server that held it before the ban came, and by its own time before the ban's date. The seed still counts as failed.
A message's own date is no evidence there, since a banned author chooses it. The judge does not ask whether the moderator's node could have learnt the time. Five seeds have the line (`OpenSeedsTest`), and 911313 now holds by its draw.
