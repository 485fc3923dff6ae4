# The home server's receipts and its allowance

**The problem.** A receipt is an event, so it counts against the home server's badge. An honest device stops at 44.7 MB of weight, and a receipt for 30 events weighs about 620 bytes. After about 72,600 receipts the home server stopped giving them, and said nothing. It could then have signed nothing else either.

| Option | Weight for each event | Why, or why not |
| --- | --- | --- |
| A receipt for every 30 events, as it was | 21 B | It ends after 2.2 million events, and takes the whole allowance |
| Receipts that weigh nothing | 0 | A stolen home badge could fill every disk |
| Signed statements that are routed to the author, and are no events | 0 | It is the right end. But sync has no route to one phone yet, and a walker must still carry the receipt into a hall that is cut off. Hosts also read these events to tell a browser what it need not keep |
| **Full receipts, for 256 events, once an eighth of the share is spent** | 9.5 B | Chosen, until there is such a route |

The first 270,000 events are acknowledged as before. After that a receipt follows every 256 events, or every 45 s if that is sooner: every 16 s at ten events a second.

Receipts stop when a quarter of the share is left, which is 11 MB for restoring talk. That is after about 3 million events if none stands for an earlier one of its sender. The log, the status page and a metric then say so. `ReceiptRationTest` runs 2.5 million events at 5 to 1,000 a second, and the reserve is whole at the end.
