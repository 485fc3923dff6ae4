# Screens that said what was no longer so

Each of these was met in a browser, against one home server and two gateways. Those with a choice in them are here.

## Who is in reach

With no internet, a gateway's page said "2 of 2 in reach" for 119 s after the link between them was cut. A quiet neighbour is remembered for two minutes, and idle gateways may not speak for that long.

`AnswerCheck` pings a gateway that has been silent for 3 s, once a second, and leaves it out after five pings. It runs only at a gateway that has no stream, and only while something asks who is near. With a stream, the reports through the home server say it already. No simulated node asks, so no scenario's figures change. On a real radio it costs about one small frame for each gateway every 3 s of silence, which was not measured.

An attendee's page said "Internet" 20 s into an outage. Her gateway noticed its own stream's end in 4 to 6 s, but believed its neighbour's last beacon for up to 30 s, and a leaf speaks rarely.

| Two gateways in one hall, seeds 1 to 6 | The last second at which either showed "Internet" |
| --- | --- |
| Before | 7, 10, 9, 13, 8, 20 |
| A node that had said that it is online takes that back at once | 7, 6, 15, 8, 7, 7 |
| **A node that has lost its stream ignores what neighbours said until 3 s after that** | Under 10 in eight seeds, which is what `ReachTest` asserts |

The second is [kept as a patch](screens-that-lagged.patch), with three copies of the beacon, which was not run. It would help phones too, but it changes what is on the air in every scenario with an outage. The third changes only what is shown. Its cost is that a gateway whose own line dies says "No internet" until the next beacon of a neighbour that still has one.

## Who is hosted here

A page that keeps its key calls other hosts in passing, and each counted its user for six minutes, the time that a stock client's long poll needs. The count that pages are told never fell at all unless someone read the status page.
Such a page now counts for 10 s after a call, and an open stream counts as a call every 4 s.

## What is kept for the home server

The count was in memory, and so began again at a restart. A server now counts the messages that arrived after the last number which it had noted as held at home. It reads 2,048 events for each reading, so a start is not delayed. That note is up to 10 s old, so the count can be a little high.

## The programme

Its version is a hash, which says nothing of which edition is later. The page now keeps the order key of the setting that named it, and takes an earlier one only from a host that holds the later. An order key for each talk would have let a page merge two partial copies, for about 80 kB more with 1,000 talks.

A cancelled talk is one that the page's own earlier copy had. The node could tell everyone, from the setting's history, but then a talk that was imported by mistake would stand as cancelled for ever.

## The projector

It showed the best of whatever the page had loaded, so two screens differed. To give both the last 500 messages would have made them equal, and left out the best question all the same. It now loads the whole room, and says so until it has.

## Two who begin a conversation at once

Both rooms may have messages, so neither can be dropped. To accept the second invitation unasked would let anyone spend her allowance on joins. So once both people are in both rooms, they write in the one with the lower id, and the other goes to the past rooms when it has been read.

## Finding someone who has not signed in

At first only by the badge's number. A list of names tells every attendee who has a ticket, so the organiser must ask for it with `list-attendees`.

| Where the list is | Why not |
| --- | --- |
| In settings of a room, as the programme is | No erasure reaches a setting, and it would go on giving the ticket's name of someone who chose another |
| An enrolment for each badge, whose key is thrown away | Phones would find people too, and erasures would work. But it is 30,000 devices that get keys unless each also signs out, and everyone would count as signed in and as having two devices |
| **A file beside each server's `start`** | Chosen. It costs the history nothing, and a name leaves the answers once its badge is used or revoked |

The price is that a phone's own node finds nobody by it, and that a new list must be copied to the servers.
