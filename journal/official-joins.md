# An organiser's rights come from her join

**The problem.** The guide promised that organisers have every right in every room. They had only what each room's levels listed. So they had none in an attendee's room, and each new organiser cost one change of levels in every room: with ten organisers and 40 rooms, the thirtieth run of `venue make` spent the founder's allowance ([N118](bugs/n118-venue-make-spends-the-allowance.md)).

| Option | Result |
| --- | --- |
| Raise the founder's allowance | It only moves the limit, and does nothing for attendees' rooms |
| Take the level from the badge alone | It changes what old events mean. On the reference model it withdrew shown messages in 80 of 5,000 honest histories. A verdict would also change when an enrolment arrives late |
| **A join that names the organiser's enrolment** | Old joins keep their meaning. The enrolment is a need, so whether a join is official is fixed when it is placed. In 10,000 histories on the model, an official power event lost only by revocation, a refused join or invalid levels |

Adding an organiser now signs no event, where it took one in each room. An official join is 20 bytes longer than an ordinary one.

**Membership.** The first thought was that official joins and leaves count whatever their anchor. But then an official leave would be the membership that a later invitation cites, and its anchor is the creation. An organiser who was once kicked, and had left, could never be invited back. So an official leave only ends the official joins before it, and otherwise the old rule decides.

**Who signs it in an old room.** A node that holds the key signs the join before the organiser's next action. A browser's post is one event that must survive its host, so it cannot be preceded by a second draft. The app therefore asks to join once when an organiser opens a public room, and the host drafts nothing if she is official already. A room's creator is exempt, since that would add an event to every room that the venue's folder makes.

**What clients see.** Matrix has only the table of levels, and a client sends the whole table back to change one entry.

| Option | Why not |
| --- | --- |
| Show every organiser above the creator | In an old room that hides her real entry of 100. Sent back, the table would drop it, which is a demotion. The host would have to put it back, and the browser, which checks each draft against its request, would have to trust that |
| Show it only to the organiser herself | Two readers would get different contents under one event id |
| **Show the joined organisers whom the table does not list** | The table comes back exact. One who is listed is shown as listed, which in old rooms is 100. The app goes by the Staff mark as well |

A stock client thus shows too little for an organiser whom a creator listed low before she joined. The host accepts her requests all the same.

**What it costs.** No closing binds an official join, since the creator could otherwise backdate one to shut her out. So a modified client with an organiser's badge can enter any room that ever was public.
