# A compact stream that all readers share

**The problem.** A message of 63 bytes was a line of 1,135, and cost each reader 1,286 on the wire, where NATS and InspIRCd need 207 to 239. Reading the busiest room took 27 MB an hour on a crowded Wi-Fi.
The line repeats the room's id three times, and carries the sender's whole join, since the node does not remember whom a reader knows. [The form](../docs/compact-stream.md) is documented apart.

## The floor

A reader needs the event's id (20 bytes), the id before it in its sender's chain (20, by which a page knows what a sanction spares), the time (6), the name (about 12) and the text.
A write adds 29 bytes of TLS and 52 of TCP and IP, and its acknowledgement 52. So a lone message of 63 bytes cannot take under 202 bytes down, or 254 both ways, unless writes are [gathered](gathering-writes.md).
Six a second for an hour are then 4.4 MB. The limit of 6 MB leaves 277 bytes for each.

## The options

| | Bytes for 63 of text | |
| --- | --- | --- |
| The line as it was | 1,135 | |
| Each line deflated alone | 502 | Measured on 292 real lines. It needs no change in the app |
| Each deflated against the one before | 202 | Likewise. Only readers whose last line was the same can share it, and anyone in two rooms has another. Not built |
| A row of JSON | 192 | Likewise, with the earlier id cut to 8 digits. With the whole id and a cursor it is over the hour's limit. Not built |
| **A binary row** | about 140, with its cursor | Built |
| Names left out for readers who have them | 12 fewer | It needs a set for each reader, and two forms of each row. Not built |

## Choices

- **A row is made from the event's JSON.** What has a column is taken out, and the rest stays JSON. So a field that `EventJson` gains later needs no change here, and replies and reactions are rows too.
- **The cursor commits.** A client holds rows back until a cursor comes, so one cursor of 15 bytes serves a whole write, and a cut anywhere repeats nothing. Frames with a length would have done the same, for two more bytes and a second level.
- **The room's whole id, when it changes.** A short prefix would save 17 bytes at each change of room, but anyone could grind a room with the announcements' prefix, and invite people to it.
- **A name in place of the join.** The app uses the id and order of the user's own membership only. So her own rows carry no name, or it would replace that event.
- **A sender stays in the shared stream.** She used to be dismissed and given a sync of her own for each message, and again for each receipt, all on the node's thread. Now her loop encodes her own rows once more, with the transaction and the delivery. A reader of lines is dismissed as before.
- **A first sync is compressed,** whatever its size. Other writes stay stored blocks, since they would be compressed once for each reader.
- **One reader for both forms.** A line begins with a byte that no item has. So the app needs no second path for an older host, and the benchmark can time any build.

## What it gains

`harbor bench clients`, 5,000 readers in 333 rooms, texts of 100 bytes, on four cores that other work shared. Every reader got every message once and in order.

| Wire bytes for a delivery | 300 a second | 1,000 a second |
| --- | --- | --- |
| Before | 1,194 | 749, with two fifths refused |
| Rows, and writes gathered by load | 225, 244 | 190 to 207 |
| NATS 2.9 | 236 | 197 |
| The floor, which gathers nothing | 225 | 214 |

A starved server gathers more, so these are a little low. The earlier 1,286 was taken on quieter cores.
At 50 messages a second to 2,000 readers nearly every message is a write of its own, and the heartbeats count: a delivery then took 362 to 369 bytes.

Chromium at a gateway, in a room of 300 with six messages a second, took 80 kB down and 25 kB up in 60 s, in IP bytes. That is **4.8 MB an hour** down, where it was 26 to 29. A whole hour was not run.

## What went wrong

- The first reader in the app took only `{` for the start of a line. A test whose line begins with spaces showed that lines of JSON need not.
- `TextDecoder` drops a byte order mark at the start of its input, which a row's text can be. It is told not to.
