# Which clock dates an event

**The problem.** Every event was dated by its signer's wall clock, though the node often knew that clock to be wrong. Two wrong answers followed.

- A moderator's phone was two hours fast, and spoke once before it had learnt the time. That put the room's order two hours ahead, so an event's time in the order no longer said when it was made. Her ban, 200 s later, was dated two hours ahead too. A gateway beyond a split then took talk from 63 s and 110 s after the ban for earlier, and restored it for good. [KB34](bugs/kb34-a-creator-spends-what-a-server-restores.md) had called this a limit, but her node had had neighbours to ask for minutes.
- A gateway with no clock of its own started 14 hours slow. It got the time from the home server, and still dated every guest's message yesterday.

**Options.** Only the last was built.

| | |
| --- | --- |
| Date everything by the venue time | One wrong home server would misdate every phone, for good, since the venue time does not follow its clock when that is set right. A phone takes an earlier time from any neighbour, so a stranger could misdate its messages. And a live event's date is the evidence by which a node confirms its time, which would then confirm itself |
| Date only the cuts by it | Mends the ban, but not the gateway, nor the talk of a fast phone in a room that runs ahead, whose date is all that can show that it came before a cut |
| **Cuts always; other events where the error does harm, unless another clock has borne the wall clock out** | Chosen |

**Chosen.** A ban, unban, kick, retirement and change of levels or of the join rule has the venue time. Any other event has it if the node has learnt that time, no new event from elsewhere has agreed with its wall clock, and either the room's order runs ahead or the node is a gateway that a server has told.

**What each part gains.** Each has its own case in `DatingTest`, of which four failed before. The first mends the ban. The gateway's part moves its guests' dates from 14 hours off to under 2 s. The exception for a clock that is borne out keeps a right gateway right under a home server that is 14 hours slow.

**A wrong guess.** With all that, the scenario that had shown the bug still failed. Its phones start on prepared stores, and such a phone asked for the time only near a gateway, so the moderator's had never learnt it. It now also asks when the last new event that it heard is dated over 30 s from its own time. The scenario then held on seeds 1 to 4, and `SimulationTest.aFastPhoneAmongRightOnesLearnsTheTime` keeps it.

**What is left.** Under a wrong home server, a gateway with a right clock misdates its guests, and a phone its talk in rooms that run ahead, until it first hears a new event that is dated truly. If all have taken the wrong time before anyone speaks, that never happens: the first draft of the test showed it. An act whose node has had nobody to ask still has its wrong date.
