# Citing the other side of a split

**The problem.** A window was called whole while it lacked all 40 messages that remote members had written during an outage. A scenario of 38 nodes showed it on three seeds of six: the internet comes back while newcomers fill the room backwards.
[The proof of a window](proving-a-window.md) needs every message that an author has seen to be reachable by citations. Talk looked for a second parent only among the last 16 messages *in the room's order*, and a branch that comes after a split has old clocks. With 12 later messages it was cited, and with 13 it never was. Four halls that took turns were never cited either, since none had four of the 16.

## The options

| Option | Verdict |
| --- | --- |
| Look at more than 16 | It only moves the limit |
| Look at the last events *to arrive* | A long branch pushes the other side out, and each draft reads them all |
| Cite every end, as Matrix does | Three parents already mean a rush. A rush also leaves hundreds of ends, and each one that is cited must come in every later page with its author's enrolment and join |
| Keep the uncited ends, and give each the weight of all that it leads to | A first prototype, which passed the scenario. At a fork the first child inherits the whole line's weight, so talk that merely crossed on the air outranks a real branch. It left out single messages and those over an hour old, and kept 1,024 hints for each room |
| **Keep the uncited ends, each with the talk that only it leads to** | Chosen (`Branches`). A fork cuts the shared part off, so the lengths are true |

## What was done about each limit

| Limit | Now |
| --- | --- |
| One message cites one branch | If two parents would leave 16 messages or more uncited, it cites three. A reader takes that for a rush, and asks for a keeper's word. Fewer wait for their turn, one branch for each message |
| A single message, or an old one | Both are cited. Only a branch of under four that ends within 5 s of two others is passed over, since that is what talk that crosses on the air looks like |
| A node that has not written since its start | Ends are kept from the start for every room, and not from the first draft. Only a branch that came before a restart, lies over 512 events back and has been cited by nobody is missed |
| What cited a branch is withdrawn | The last 64 events are read again, and the branch is cited anew |
| Other signers | There are none. A browser signs its host's draft, and the commands use `Composer` too |

A phone cannot tell whether talk in its gap has been cited, so it cites none of that. An end that is the author's own link is left out, which took a needless parent out of the published sealed vectors.

## Figures

| | Before | After |
| --- | --- | --- |
| Seeds of the scenario on which a window lacks 20 or more | 3 of 6 | 0 of 6 |
| The nine new cases of `ProvedWindowTest` that fail | 5, by the prototype's notes | 0 |

`BranchesTest` checks the rule on 30 random histories of up to five parts: each message leads to all but 15 of the talk that its author holds, or has three parents.
