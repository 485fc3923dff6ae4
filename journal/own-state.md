# A person's own state follows her

## The problem

What she had read, blocked and muted was account data at whichever host her page used. The page merged with that host every 20 s, and a second device called at every host once for each visit. Trying it with two browsers showed five wrong answers.

| Steps | What happened | Why |
| --- | --- | --- |
| A mention comes late, and she opens a second browser | It had no mention | Only one order key for each room was shared |
| She jumps over 40 unread, and reads on | 18 unread in one browser, 52 in the other | That key stopped at the first skipped stretch |
| She reads for 5 s and closes the page | All unread elsewhere | Marks went every 20 s |
| She blocks someone at one gateway | The other showed all of his | The ignore list was never fetched |
| Over 99 unread, and a reload | 1,446 became 521 | The count was of what happened to be loaded |

Two pages that stayed open at different hosts never heard of each other ([AP27](bugs/ap27-a-second-device-counts-everything-unread.md)), and a phone's node was out of a browser's reach.

## The form

One delta-state CRDT for each person, which the app and the node merge by the same rule. See [the page](../docs/own-state.md).

| How to tell a late message | Verdict |
| --- | --- |
| By when it reached the host | Wrong both ways: each host gets it at another time |
| Only the open page notes it | Misses it whenever that page was closed |
| A version vector of senders' devices | Grows with the room's writers |
| A Bloom filter of what was seen | At 10 bits a message it hides one late mention in a hundred |
| **The last 500 that were seen, and a list of the late** | Chosen. Exact within the window that one browser had before |

A name of time and author sorts, so the window can be trimmed by anyone who merges, and front coding makes it 7 to 8 characters.

## The way between nodes

These figures are estimates for 4,500 people at 40 gateways, of whom 1,000 read at once and a third have two devices. None of the rejected options was built.

| Option | Cost | Verdict |
| --- | --- | --- |
| Events in the history | Her allowance, and Bluetooth air, at each glance | No |
| The page polls every host | Counts her as present everywhere, and cannot reach a phone | No |
| Every change to every server | 100 changes a second of 400 bytes, to 40 gateways: 13 Mbit/s on the uplink | No |
| A log of changes with a cursor for each peer | Needs stored numbers that outlast an old disk and a clock that is set back | No |
| **Up to the home server, down by subscription, and digests at each new connection** | About 35 changes a second up, and down only to a host where she is too | Chosen |

What each part gains by itself, by the same estimate:

- Subscriptions take the 40 copies down to about one.
- Deferring someone with one device takes out two thirds of the changes. Her marks then cross once in five minutes.
- Sending the write, and not the item, makes a change about 400 bytes where a busy room's marks have 4 kB.

## Who can read it

It is encrypted for each pair of nodes, so other badges and listeners cannot. The venue's servers can.
A key of her own would keep them out too, and was not built. A browser forgets the badge's secret once it has enrolled, so devices that exist have no key in common, and a new one could read nothing until an old one was online. A host also needs the blocks to filter and to push, and all of a stock client's data in the clear.

## Wrong guesses

- That gateways could take all of each other's records while the internet is down. That copies every record over every cable just as an outage begins, and afterwards each gateway would want them all from the home server.
- That one parent for each gateway would do, chosen by number. A hub with a high number then joins nobody.
- That any message which arrives behind the marker is late. A device that was idle beyond a split gets the marker first and the talk after, and would have marked all of it unread on both. It now counts only what is behind its own reading, or within the window.
- That a new device may share the place where she joined. It may have just signed a later join, so that place counts only until something is read.

## What real processes showed

Two home servers and two gateways kept every block and unblock through a split with kills, old backups, lost stores, a full disk and a clock that was an hour ahead. A revoked gateway neither got nor gave a change, and the event's end left no record on any disk. Two things were wrong.

| Steps | What happened | The mend |
| --- | --- | --- |
| A stock client reads 300 messages beyond a split, which heals over a line of 64 kbit/s | 242 were unread at her other host. The receipt had overtaken the talk, which then counted as late | A receipt holds from its own arrival or its message's, whichever is later, and the count is made anew when that message comes |
| A person is erased | Her record stayed, and now on more disks than before | The eraser removes it after the same day, and a restore leaves it out |

For the cost, 1,000 people at two gateways, a third of them signed in at both, each had 400 marks in each of three rooms and sent three more every 10 s. It is one run on a busy machine. Talk is the time from one gateway to the other.

| Lines | Readers | Both lines, both ways | The home server's processor | Talk, median and worst |
| --- | --- | --- | --- | --- |
| Unlimited | None | 8 kbit/s | 9% of a core | 56 and 109 ms |
| Unlimited | 1,000 | 821 kbit/s | 26% | 56 and 209 ms |
| 128 kbit/s each way | None | 8 kbit/s | 3% | 78 and 114 ms |
| 128 kbit/s each way | 1,000 | 213 kbit/s | 19% | 114 and 197 ms |

That is four times the estimate, and the hosts were level only 26 s after the reading stopped. The first marks had left a backlog, and a partner with a backlog is sent whole items in the place of writes, which keeps it behind. A block waits in the same backlog.

## Limits

- Between nodes that only Bluetooth joins, nothing crosses until a browser moves or a network returns.
- Of an item that Harbor does not know, two hosts' versions give the later one. That also holds at the first start after the upgrade, for a stock client that was used at two hosts.
- Counts over 99 read "99+" on every screen. An exact one would need all of the unread loaded.
- The cost on many gateways was not measured.
