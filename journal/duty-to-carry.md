# A receipt begins a duty to carry

## The problem

Eight scripts on real processes lost messages that were marked as having left their device. They had one cause: custody rested on words that prove less than they were taken for. A placed event passed for its whole chain, an unsigned "delivered" for a server's copy, four bytes for an id, and any Wi-Fi for a server.

## Why 6,390 tests had missed them

- The lab's checker asked of the mark "left" only that somebody could have heard the writer (`CustodyCheck`). Nothing destroyed the writer and then asked the receipt's giver alone.
- The fuzzer heals a venue by bringing everybody back. Some bystander then has the message, and hands it over by a comparison that it does not owe.
- Most tests have small stores, so phones compare whole stores, and cargo, deposits and windows are never used.
- The lab's rooms are made beforehand, and noted as held by the home server. No test had a room whose only copy was on a phone.
- Each test of carrying had one fault. These bugs take two ordinary things at once, such as a window and a restart, or a bystander and a lost gateway.

`OneLossTest` draws stories that have none of those comforts. It is in a busy venue, destroys the writer or a holder after the mark, and brings back only the writer and the givers of receipts.

## The options

| For | Option | Why or why not |
| --- | --- | --- |
| False word of delivery | Ignore it for every pledge | A digest counts its delivered events from the start, so one such event hides all later deliveries from the neighbours. Used only where the claimant was a server, and after ten minutes without a signature |
| The past | Make all of it cargo at each receipt | A member has pulled days of it that the servers hold, and each stranger on her way up would fetch that |
| The past | Have the server name what it lacks | One round trip through all the strangers for each link, and a second route back to keep |
| Twins | Offers and questions of eight bytes | Twice the air for all cargo |
| All three | **Keep the cheap words as they are, and check them by the signed receipt. If that does not come, plead by eight bytes, and then for ever more of the past** | Chosen. It costs air only when a question has been in vain |

## What it finds, and what it costs

At `7b257e14`, five of the first 60 stories lose messages: seeds 25 and 46 by sy6, 32 by ca3, and 34 and 37 by ca1, to judge by their stories. They seldom draw sy1 or sy5, because in a quiet venue a comparison of the newest events finds the message by luck. `DutyToCarryTest` has those two, with comparisons jammed. Three earlier forms of it passed on the old code.

The stories' first form also blamed the product when a gateway with no line had signed and relieved the carriers, and was then not brought back.

| Simulated | `7b257e14` | With this, and the same release's other changes to sync |
| --- | --- | --- |
| 100 phones (`crowd`), in times the messages' bytes (limit 3) | 2.59 | 2.59 |
| Receipts, offers and pleas in the fuzzer's seeds 1 to 130 | 1.22 MB | 1.51 MB |
| All traffic in those | 90.1 MB | 90.7 MB |
