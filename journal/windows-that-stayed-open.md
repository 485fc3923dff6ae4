# Windows that stayed open, and keepers that were none

Five wrong answers had one thing in common: a phone said for minutes that it lacked something when it did not, or the reverse. Each has a test that fails without its fix.

## Joins without their enrolments

One phone of `summit`, and one on each of two seeds of `congress`, had all of a room's messages and never closed its gap.
The first guess was [the gap between sweeps](a-sweep-that-waited-for-orphans.md#the-open-window-in-summit). But the phones of `congress` had connections, where that is a minute at most.
So the time from a room's last old message to the closing of its gap was counted, for all 1,254 gaps in those two records. 1,130 took under 10 s, and **66 took 90 to 100 s,** which is how long orphans are kept.

The joins of members who have said nothing are the last of a backfill. A sweep for a few events did not ask for their enrolments, a relay cannot say who has signed, and the sweep waited until they had lapsed. After a holder's round the loss was forgotten, so that could repeat.
Now a room with a gap always asks for needs, a sweep that waits for nothing but orphans ends after 10 s, and a holder's round passes its loss on (`LostOrphanTest`). One of those seeds then kept every promise.

The first guess was a fault too. A settled sweep that leaves a gap open is now repeated after 6 s, doubling to 48 s, whatever the crowd (`GapClosingTest`).

## Phones that vouched for each other

Twenty-four phones start together, and their tree needs some seconds to reach the gateway. Meanwhile one takes a stranger's word, and then answers as a keeper. That word passes round, and all stay keepers once the gateway is in reach.
In `CarryingTest` they lacked 30 messages for 120 to 217 s, by the draw. In a server's tree a phone is now a keeper only on a word that it got with a server in reach. Two such runs then caught up in 16 s.
That left a way round. A second opinion could come from a peer that had not yet heard of the gateway, and counted all the same, because the *asker* had. On seed 1 two such answers made keepers of most of the tree, and the last phone caught up after 50 s.
Now a word counts as given near a server only if its source had said, before it was asked, that its own tree leads to one. After any other word, the phone asks its parent again within 3 s.

| `CarryingTest`'s 24 phones, on seeds 1 to 40 | Caught up: median | Worst | Over 25 s | Air, mean |
| --- | --- | --- | --- | --- |
| Before | 17.8 s | 49.8 s | 8 | 476 kB |
| **The source's tree must lead to a server** | 15.0 s | 29.6 s | 2 | 476 kB |
| The first such word must come from the parent | 15.1 s | 29.7 s | 2 | 476 kB |
| The chosen rule, and no phone in a server's tree is a keeper before its first sweep | 15.1 s | 29.6 s | 3 | 475 kB |

The three do equally well. The chosen one asks no more than before in a crowd whose tree stands. The two seeds that take 28 and 30 s took as long before, and were not traced.
In the table the rule held for the venue's own topics too. It was narrowed to rooms on a wrong guess that it had broken `BusyVenueTest`, and was left so, since no query for the sanctions is passed on.

## A gap that closed too soon

On a thin channel a peer had 111 of 131 events, and called itself a keeper. Its word gave up a loose end, the gap closed, and 16 messages that had been shown were hidden until their links came (`StrainedConnectionsTest`, one seed of 16).

| Option | |
| --- | --- |
| No keeper's word counts on a full channel | No effect: that channel never showed a queue |
| Ten minutes of search with no server in reach | It would hold up every gap behind a lost message. Not built |
| **Nothing has come into the gap for as long as it had been filling** | Kept, and 32 seeds hold. A gap that fills in seconds waits no longer than before |

## A view that a liar kept unequal

Under the attack `splice`, one phone lacked one of the last messages on 2 seeds of 12. The lies had cut its tries for each event to one or two, and its one sweep of the store failed to fetch it.
A short order now has two more tries, and none of 16 seeds failed. Other changes had shifted the draws by then, so that is weak proof. This one has no test but `StrangerTest`.

## Not found

Three earlier runs had broken the lab's promise on windows for a wiped phone. Their records are gone, and three new runs with 30 wipes broke nothing.
By reading, the checker can raise a false alarm there: it takes what a phone showed before its wipe for held, so a window that moves forward afterwards seems to skip too little. The checker was not changed.
A later audit with faults, on seed 31, saw a wiped phone's window lack one linked message for 5 s. That was not traced. [N122](bugs/n122-window-stalls-after-a-lost-disk.md) is still open.
