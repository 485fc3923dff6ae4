# The desk

**The problem.** A walk-in needed a shell and the folder that can speak as anyone. The rules already had desks' certificates and `RETIRE`, but nothing used them.

## Where the desk's key lives

| Option | |
| --- | --- |
| In a page with no server | Nothing to install. But the count of issued badges would be in a browser's storage, and clearing that, or a second browser, would give two people one number. It could not know of bans |
| **In a gateway** | The ledger is synced to disk before a badge is shown. The same node knows the bans and can sign retirements. It needs no network to issue |

A set-up folder can still be started twice. No offline check can prevent that, so there are two guards. A desk stops once it holds an enrolment from its range that is not in its ledger. And it starts at a random place in its range, so two copies that have issued *n* badges each overlap with a chance of about 2*n* in 1,000, and not at the first badge.

## How an organiser signs

| Option | |
| --- | --- |
| A hosted device, as for stock clients | Its key stays on the volunteers' laptop for good, so a stolen desk would speak as staff |
| The app's own device in the desk's browser | The same, in IndexedDB. The page would also need the app's drafts and their checks |
| Posting the badge's code to the desk | The desk would see a secret that lasts |
| **The badge enrols a key that the desk holds in memory** | Each turn costs one enrolment, 33 kB of an organiser's 43 MiB |

## When it may retire

`venue revoke` waits for a frame and 30 s more, because it reads a node from outside. The desk asks its own node: it must be in touch and lack nothing that it knows of, and have a stream to the home server or have heard a neighbour within 30 s.
A volunteer's replacement does not wait for any of this. It is refused if the desk knows of a sanction, since only an organiser can hand that on.

The handover of bans and levels is the code of `venue make`, moved into `Inheritance`.
