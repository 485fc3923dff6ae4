# The home server's receipts

**The problem.** A receipt was an event. Every phone that heard it stored it, 23 MB for 2 million events, and relays repaired it like talk. It counted against the home server's badge, which stopped signing after about 3 million events.
An author who had missed one had to search for it, and a server could help only with what it had seen since its start. It named 8 bytes of an id, and only the home server gave one. So no carrier could safely drop anything, and several home servers would each have acknowledged everything.

[The manual](../docs/carrying.md#servers-receipts) says what was built.

## The form

The sizes are calculated, for a frame of 224 bytes. Only the first and the last were built.

| Option | Bytes an event | Signatures a second, at 1,000 events | Why, or why not |
| --- | --- | --- | --- |
| An event for 30 to 256 others | 9 to 12, on every disk | 4 to 33 | See above. Rationing them only moved the end from 2.2 to 3 million events |
| A seal for the author, as neighbours give | 11 | None | It relieves no carrier |
| A signature over whole ids | 33 | 170 | Simple, and two and a half times the air |
| A signed Merkle root, and a path for each author | 190 | 8 | In a hall, where one broadcast could serve many authors, it doubles the talk |
| A signature over whole ids, of which only the hints are sent | 6 to 80 | 30 to 1,000 | Only someone who holds all those events can check it, so each author needs one alone |
| **Hints, each with 4 bytes of a salted hash of the whole id** | 13 | 63 | Chosen |

Eight unsalted bytes would be as short. But two events with the same eight take only 2³² tries, and with 2 million to aim at, a stranger's takes 2⁴³. With a salt that only the server knows in advance, each try costs a receipt and wins once in 2³². After the fact, a liar can fit only an event of his own to an entry.

## The way back

A receipt is pushed back along the way that its events came, and asked for if that fails. A server signs on request for anything that it holds. That removed its durable list of unacknowledged events, its index of receipts, the ration, and an alarm with its metric. Home servers need not agree on anything.

A gateway used the events for something else too: to know what its browsers need not carry. It now goes through its log in order of arrival, and stores the number up to which everything either came from a home server or got a receipt.
Matching digests would have been cheaper after an upgrade, where this asks once for every old event. But they seldom match under steady talk.

## Figures

Simulated, on seed 1, before and after this change alone. Draws move airtime by about as much as these differences.

| | Before | After | Receipts and questions | Marks: median, p90, missing at the end |
| --- | --- | --- | --- | --- |
| `keynote`, airtime | 1.92× | 1.96× | 23 kB, or 0.13× | 4 s, 25 s, 1 of 1,030 |
| `changeover`, airtime | 1.60× | 1.65× | 0.5 MB, about a hundredth | 44 s, 59 s, none |
| `gateways`, offline for five minutes | | | 57 kB on Wi-Fi | 12 s, 235 s, none |

**It saves no air.** A trial that sent no receipts at all had taken `keynote` from 2.18× to 1.81×. That was before a rush went in parcels, and it left authors without their marks. What is left could give 0.13× at most. `changeover`'s excess lies elsewhere.
The gains are on the disk, in the allowance, and that carriers can be relieved.

## What is worse

- A walker used to bring every receipt to a group that is cut off. Now it brings only those for its own cargo, and forgets them at a restart. The mark then comes later, and is never false.
- Beyond the first broadcast hop nothing is pushed, so the mark takes 45 s there.
