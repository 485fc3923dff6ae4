# Nine deliveries that seemed to be overtaken

## The problem

In [the venue's third run](venue-on-one-core.md#three-runs), nine deliveries came after a later message of the same sender. The record has only their count, so **their cause is likely, and not proved.**

## A false alarm in the reader

`Reading` remembers each sender's latest message across a move to another host. That is too strict:

1. A limited timeline leaves out a message, and the reader has not scrolled back to it. A newcomer never does.
2. The host gives that sender's next message.
3. The reader moves to a gateway that is behind, and starts afresh there.
4. That gateway catches up, and gives both messages in their order. The first is new to the reader, and is counted as overtaken.

Both hosts are right, and [a client inserts by the order key](../docs/client-api.md). `ReadingTest.aHostThatCatchesUpOvertakesNothingThatAnotherHostGave` plays these steps, and fails without the fix.
The fix forgets the senders' latest messages at a limited timeline. The check is then weaker by just that: it compares no two messages that have a limited timeline between them.

## Why it is the likely cause

All nine were in one of the three shares of gateways' browsers. Rooms and gateways are drawn for each person, whatever the share. So a gateway that gave talk out of order would most likely have shown in all three, while one reader's move shows in one.
The run also had what the steps need: newcomers who did not scroll back, many moves, and gateways up to 146 s behind.

## A second cause, which was traced

`bench line` was run while one to three servers at a time were stopped for 1.5 to 5 s. Three runs, with about 1,000 moves each, had 40, 19 and 10 such deliveries.
The last was logged. It had two pairs of messages, and in neither was the later one linked to the earlier: in one, both had the same `chat.harbor.previous`. That is what a host drafts for a sender who has moved there ahead of her last message.
The order keys were right, so the earlier message is inserted where it belongs, as [the guarantees](../docs/guarantees.md) say. To hold the later one back would silence the sender until her old host returns.

In the benchmarks whose senders move, a message now counts as overtaken only if the reader already has one that is linked to it. `bench clients` keeps the stricter check. [KC17](bugs/kc17-overtaken-after-a-move.md) has since been fixed, and all have the stricter check again.

No delivery was overtaken in [the later runs of the whole venue](where-the-time-goes.md#the-runs), of which three had only the first of these two changes.
