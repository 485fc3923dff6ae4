# Only a server that has had no break makes a loss good

**The problem.** Both of two home servers were restored from backups, and the gateway that had everything was not back. On real processes one gave 1 of 51 messages as the whole room and let it be made private, which put a member out for good. Any sibling that took clients ended the wait for the gateways. Stories then showed the same for a sibling that had only been off, for an emptied gateway, and for a new one (`LostTogetherTest`: four of its six cases failed).

**The rule.** Each server has a `Continuity`: unbroken, restarted, new or lost. Home servers tell it to one another and to whoever dials them. Only an unbroken server vouches. Otherwise a home server waits for every gateway, and counts those that a sibling has met too, since each gateway dials only one. Servers that all restart together, or are all new, vouch for one another.

| Option | Why not |
| --- | --- |
| Any sibling that knows of no loss vouches | One that was off for a day knows of none |
| Always wait for every gateway | The simplest, and it also covers a sibling that ran but was cut off from everyone. But one hall that is packed away would then cost 15 minutes at each replacement of a home server, beside a sibling that has everything |
| A gateway that has lost its store never counts as met | Nothing else of that badge can hold more, so the 15 minutes would wait for nobody |

**What was left,** until [the debts](debts.md) replaced this rule. A sibling that ran on while cut off from every other server vouched. To it, that looks just as if the other had died while the halls were cut off.

## Three smaller decisions

**A stopping home server closes before it hands over.** It noted its last event once and waited for that to be copied, but went on confirming sends until it exited, so the other lacked one or two. It now refuses every write from that moment, on the node's own thread, since a request may already have passed the gate. Waiting again for each new event would never end under steady talk.

**A gateway that is being filled has fitness 1,** as a full one has, so that pages leave it within seconds. With two million events it had refused all talk for 256 s at fitness 4. The test is not "catching up": after an outage every gateway is, each still serves its own guests, and their pages would all move to the home server over the line that the catch-up needs.

**A sanction in one room waits only a minute for a home server that has gone.** A gateway that had lost its whole disk could ban, while one that was behind by one enrolment could not, for as long as its line was down. The price is that of any split: the home server restores the talk that the ban left out, but only 256 messages of one person. In a story with 300 unseen messages, 17 stayed hidden. Closings and acts on the whole venue, which nobody can make good, still wait.
