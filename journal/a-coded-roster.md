# A coded roster

Figures are simulated in [the honest lab](an-honest-lab.md), unless they say otherwise. A pair such as "18 s, 2.6×" is the catch-up and the air of one run.

## The problem

In `keynote-hall`, 500 phones that do not know each other switch on in a hall of 36 by 24 m, and 70 s later all join and post. It caught up in a median of 40 s, at 3.7 to 4.3×. With the enrolments known beforehand it had taken 13 s.
Every trial with [more asking](bugs/rs1-jam-before-a-word.md) had made it worse.

A trace of each frame on seed 7101 (never level, 5.0×) showed why. Each phone's first sweep, over a connection, swapped two enrolments. Those then spread as catch-up: they were named, asked for, sent in two pieces, and a fifth of the listeners asked for the lost piece.
That took 2.5 MB before the rush, for 130 kB of enrolments. When it began, half of the phones still lacked over 35 of them, and 380 had spent their reserve for answers.

**The floor.** The rush is about 135 kB deflated, and 200 kB with frames and spares. A hub's radio sends 11.5 kB/s, so the hall is level 10 to 12 s after the last word. The air is 0.29× for each hub, and about 1× for the authors, receipts and upkeep.

## What an enrolment needs on the wire

| Bytes | | Can it be left out? |
| --- | --- | --- |
| 128 | The signatures of the venue and the badge | No. Half-aggregation would save 32, but the stored event could not be rebuilt from it |
| 96 | The keys of the badge and the device, and the key for encryption | No. Ed25519 hashes the key into the signature, so it cannot be recovered |
| 20 | The name's hash | Yes, from the label |
| about 22 | The label, the number and flags | No |

So 266 bytes could become 246. That is still two frames of 244, and 8% of a block, so it was not built.

## The options

| | `keynote-hall`, seed 7101, cut off at 80 s | |
| --- | --- | --- |
| The roll call, as it was | Not level, 5.0× over all 150 s | Deleted |
| **The first message brings its enrolment.** The author sends it ahead of her join, and each hub puts it into the same parcel. [The patch](a-coded-roster-first-message.patch) leaves only this | Not level, 7.1×. The median phone took 52 s | Kept only for those whom the roster has missed |
| **One coded roster** | 18 s, 2.6× | Kept |

The first loses by arithmetic: it doubles the rush, and every hub pays that at the one moment when its radio is full. It was run once, and not tuned.

[The rules](../docs/broadcasts.md#the-roster) are in the manual. Three choices in them:

- **Blocks are cut once, by whoever first has the enrolments, and labelled by their hash.** Buckets by device would differ between two hubs whenever one knew one more phone, and then their shares would not add up.
- **A phone applies to its parent.** If each hub listed all whom it hears, most phones would be listed two or three times. Only a server does, since it needs no air to learn who they are.
- **Airing is paid for by new enrolments,** and not from the reserve for answers. So the rush finds that reserve full, and [its refund](bugs/rs6-enrolments-spend-the-reserve-before-a-rush.md) is gone.

## What each step gained

Each row has the rows above it. The draws shift with every change, so a small difference says nothing. "Small" is the same hall with 220 phones, on two to four seeds.

| Step | Result |
| --- | --- |
| The roster alone | 126 s, 6.8×: worse than nothing. The sweeps went on beside it, and took its air |
| No old events are swept over connections meanwhile | The air before the rush is the roster's. Small: 23 and 48 s |
| A hub airs a new block unasked, leaves apply without waiting for the other blocks, and the election goes on meanwhile | 60 s, 3.7× on seed 7101; 17 s, 2.6× on 7102 |
| Shares measure the links, a new hub that was heard once is soon forgotten, a leaf completes its former parent's parcels, and no cargo is offered after a rush | Seed 7101: 18 s, 2.6×. Seed 7103: from not level and 4.0× to 30 s, 2.8× |
| A hub passes on what it pulls of a rush, and a leaf may sweep its hub as soon as the parcels end | Seed 7104, all 150 s: from 87 s, 3.5× to 35 s, 3.2× |
| On 100 kbit/s: the server cuts nothing while phones are switching on, and nothing is let go on the broadcasts while the roster is awaited | `keynote-narrow`: from 63 s, 5.4× to 28 s, 2.1× |

The changes within one row were not measured apart.

**A crowd that gathers over ten minutes,** on 100 kbit/s, seed 7101:

| Step | The rush |
| --- | --- |
| A hub keeps half of the channel while it owes shares, and orphans wait for them | 70 s, 6.0×. With a fifth of the crowd in the last minute: 77 s, 6.4× |
| Talk that awaits the roster counts as a rush, and the roster goes ahead of pages | 67 s, 5.4× |
| The first few, who know everyone, take turns with their queries too | 50 s, 4.7× |

The test of 124 phones that come one by one went from 8.2 kB/s to 5.6, for a limit of 6.25.

## Wrong guesses

- **That the enrolments were the whole of it.** With them out of the way, the air follows the number of hubs, and the last phone is one in a corner that has no near hub. The election is still settling 70 s after the start.
- **That 24 strangers are worth a roster.** In `corridor`, a phone in a doorway hears two cells of 28. It began a roster, all four cells turned partial, and the air went from 5× to 10×. A roster now begins at 64 strangers. The figures above are from before that.
- **That frames come in order.** The first measure by shares took an overtaken one for 255 lost. Every leaf then lost every hub, and the small hall took 11×.
- **That the queries' turns could go.** They had made no difference in `keynote`. Without `CrowdQueries` and `QueryTurn`, and with the earlier sweeps, the small hall took 5.0 and 5.3× for 2.2 and 3.0×, nearly all of it in replies. They stay.
- **That rivals should rank by the orphans that they hear.** With that, a shorter wait, and no wait for a gateway that is a hub already, 240 phones had a mean of 4.2 hubs for 4.0, on four seeds. It was dropped.

## What ships

Five seeds that had not been looked at, each for all 150 s. Nothing was lost, and all views were equal.

| `keynote-hall` | 7111 | 7112 | 7113 | 7114 | 7115 | Median | Limit, goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Catch-up, s | 17.9 | 26.6 | 22.0 | 24.3 | 33.6 | 24.3 | 45, 20 |
| The median phone, s | 9.2 | 10.9 | 12.0 | 13.9 | 16.6 | 12.0 | |
| Air | 2.35 | **4.03** | **3.23** | 2.99 | **3.44** | **3.23** | 3, 2.5 |
| Hubs when the rush began | 4 | 7 | 6 | 5 | 4 | 5 | |

**The air misses its limit on three seeds of five.** Those five were also lucky in their last phones. One change earlier, seeds 7105 to 7108 took 23, **94**, 34 and **100** s, at 3.3 to 5.3×.
In the two slow ones the gateway stood at one side, and the far side had no hub until just before the rush. So its roster came after the rush, at 600 kB.
On 7108 the last phone had asked only a far author for an enrolment, and given up. The last change has it ask its parent too, and that seed then took 24 s, at 4.0×.
With [history in one hop](history-in-one-hop.md) merged in, the draws are new: seed 7106 took 23 s and 2.7×, and seed 7111 **97 s** and 4.2×. So the slow corner is not mended.

On seed 7111, `keynote` took 7.6 s and 1.9×, and `keynote-narrow` 28 s and 2.2×.

**As processes, it was shown only with smaller thresholds.** A roster needs a crowd, and two runs of 60 phones broke off: on the shared machine the processes stalled for over 5 s.
With a crowd counted from 10 and many strangers from 6, 18 phones and a gateway on the emulated radio all got the roster's one block. They caught up in 12 s, and every promise held. That shows that it works, and not what it gains.

## What is left

- **The election.** A fresh hub yields to any rival that it has heard once, and that one yields to the next, so half of the hall can be without a hub for 20 s. Later hubs are placed nearly by chance, and four to six stay where three would do.
  Left to try: a sketch of each hub's neighbours in its beacon, from which a node could tell how near the hub is, and how many it would itself add.
- **One forged share spoils its block** for all who hear it, since only the whole has a hash. A forger can so keep the roster from a crowd, which then asks by name.
- **Partial phones** pay about 0.3× after a rush, for each one's first page and its question for its own memberships.
- **It is more code than it replaces.** The roll call and the introductions were 242 lines.

## A price that was found late

With everything merged, `CrowdOfStrangersTest.fiveHundredJoinAndPostWithinTenSeconds` uses 3.66 times its messages' bytes on 1 Mbit/s, and 3.30 on 100 kbit/s, for a limit of 3. It had passed at `85f4c232`'s forerunners.
The suspect is the mend for `corridor`, which begins a roster at 64 strangers in place of 24 or 48, so that more phones have begun to compare before it comes. That was not tried apart. [The suspicion was wrong](bidding-for-office.md#two-costs-that-were-blamed-on-the-roster). The same mend leaves a crowd of 60 without a roster, and `TrickleTest` now has 64.
