# The Summit's stragglers

`summit` caught up in 80.8 s after the keynote's rush (limit 45) and in 31.2 s after the internet's return (limit 20). Eight sync commits earlier it had passed.
A run costs 26 minutes of processor time, and any of those commits redraws it, so a bisection would only have named the draw. Instead the record was searched for the last
pairs of message and phone, and one run printed every Bluetooth frame of their cells. The two delays had nothing to do with each other, and each was about one event.

## One phone, one message, 81 s

The last message of the rush reached a hub alone, and went in a parcel of one share with two spares. Its name, which is meant to cover the loss of such a parcel, rode in the first
share's frame. One phone lost all three frames. That is one chance in a thousand, and the venue has 2,000 such leaves. No later message that it heard cited this one.

The hub's digests showed the gap from 176 s on, every few seconds. The phone began its sweep at 231 s, since two rules made for quiet rooms nearly always hold at seven messages a second:

- A lead of one event was taken to be on order if *anything* was on order, and a leaf in such a crowd nearly always awaits some repair.
- A digest was ignored if its frame had also brought an event. That was so for five of the first eight that showed the gap.

The low half of a digest is the sum of the hints. So in a brisk crowd a leaf now checks whether some of its wanted events, up to eight, add up to the difference (`Fetcher.mayAccountFor`).
It also heeds its hub's digest if the events of the same frame lie outside the digest's ranges (`Reception.mayCompare`).

## One cell, one announcement, 31 s

The hub of this cell also hears the foyer. While the backlog was coming over Wi-Fi, another hub's Bluetooth copy of one old announcement came first.
A hub sends on unasked only what has come from a faster network, so it put all the rest in parcels and merely named this one. Its 48 leaves noted the name at 244.7 s. But nobody asks
while parcels flow, so they asked at 263.3 s, and three of them needed until 271 s. All later announcements of that author waited behind it.
Such an event now joins the parcels (`Cell.hasOvertakenBacklog`).

The parcels also flowed for 14 s, because 45 kB of home receipts took half of the hub's radio for seven of them. Receipts rank above backfill, and a hub in the foyer is the
way back for much of the venue's talk. Four other cells took 16 to 18 s. Receipts that are passed on now wait for a backlog from a faster network, and then go at ten a second (`DeferredReceipts`).

## Figures

| | After the rush, s | After the internet's return, s |
| --- | --- | --- |
| Limit | 45 | 20 |
| Before, seed 1 | 80.8 | 31.2 |
| All but the rule about a digest's frame, seed 1 | 42.7 | 12.3 |
| The same, seed 2 | 15.8 | 13.2 |
| All four changes, seed 1 | 23.6 | 12.4 |
| The same, seed 3 | 21.2 | 15.1 |

In the first column the sum of hints gains 38 s, and the rule about the frame 19 s. The two changes behind the second column were not measured apart.
`UnnoticedLossTest` and `OvertakenBacklogTest` have a case for each change that fails without it.

## Wrong guesses, and what was not done

- Both delays were first put down to one cell, whose phones were the last to show any message from before 160 s. But those messages came from the internet, and the first check does not count them.
- To drop the receipts would be simpler than to defer them, but an author asks for one ever more rarely, down to once in five minutes.
- Receipts at the priority of backfill would still go first: shares are made only when that queue is empty.
- At first receipts waited for any catch-up. That redrew every rush beside a gateway: `RushTest` went from 42.4 s to 54.9 (limit 45), and a fuzzed floor's idle traffic to 1,271 bytes a second (limit 1,240).
  Each change was switched on alone to find that. Why the rush was slower was not traced, and its margin of 2.6 s remains thin.
- A small parcel's name still rides in its first frame. To say it again later would prevent most such losses, at the cost of a frame.
