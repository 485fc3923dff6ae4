# Erasure

After `venue revoke --keep-nothing`, a person's phone number was still on all four servers. The forms of version 3 allow stubs, but none was made or taken.

## When may a stub be stored?

A redaction needs its target, so it cannot be accepted, or even placed, before the stub is stored. "Only beside an accepted deletion" is therefore circular.

| Option | Outcome |
| --- | --- |
| Store every stub, and seek the text until a deletion comes | Honest nodes would spread a censor's stubs, and each would show for a while. Not built |
| Refuse a stub until its order is **held**, placed or not | Chosen. To sync a refused stub is an event that has not come, so nothing in sync changes |
| Require that order to be one that could still be accepted | A thief who is revoked after more than a day leaves stubs whose texts are gone everywhere. Links run through them, so newcomers would wait for ever |

That leaves one hole: a revoked organiser can still sign orders, and relay stubs beside them. So a node asks for the text of any placed stub that is not deleted. Stubs that come before their orders wait in memory, 2,048 of them, or a catch-up in time order would fetch each twice.

A leaf turns to its hub for everything, so a hub that gave only stubs held a text up although its author was in earshot: over 100 seeds for a median of 58 s, and 764 s at worst. Asking another neighbour whenever such a stub comes again made that 16 s and 63 s.

Three traps were found by reading, before any test:

- **A key share is a reaction.** Erasing its author would have made everyone else's messages under that epoch unreadable to a restored phone. No order covers one.
- **An order that waits is invisible.** A thief could sign one, hold back its link for 23 hours, and leave the organiser one hour. The day begins anew when an order is placed.
- **A stub has other bytes than its event,** so in a repair stream it would spoil the transcript of whoever has the text. Stubs always travel as catch-up.

The fuzzer found a fourth: bytes after a stub's hash were read as its body, which no erasure would have removed.

## Who ends the event?

Only the venue's key. An organiser's badge can be photographed, and an end cannot be undone by revoking it, since the nodes that would take the revocation have emptied themselves. With the venue's key a day's delay would protect nothing, so a node waits only ten seconds, to pass the end on.
It is a revocation with its own reason, because those need nothing, are in every node's interest and are sent first. A node that deleted its files and stopped would leave late phones nobody to hear it from, so it empties its store and runs on.

## Getting a text out of SQLite

`VACUUM` is the one documented way. It copies the whole store, in memory with our settings, while the node stands still, and in a large venue something is due every few seconds. So the purge is made of parts.
`SqlitePurgeTest` erases a third of 600 to 2,400 messages in each of four rounds, and counts the erased ones that are still in the files:

| The purge | Left, of 1,404 |
| --- | --- |
| None | 1,404 |
| Without cutting the log | 1,404 |
| Without `secure_delete` | 321 |
| Without rewriting the tables whose rows move | 0 |
| Whole | 0 |

So the rewriting looked needless, and so it did in a model of the waiting events with rows of one size: 0 of 17,435. With mixed sizes and fuller pages, SQLite 3.40 left 10 to 13 of about 12,800 on three seeds, and 11 to 16 of 15,600 when rows were deleted as eviction does it. That workload is now a test too.

`secure_delete` zeroes what is freed, but not the copy that stays in a page's gap when the tree is rebalanced. A row that shrinks causes no rebalancing, and nor does an append. So a server's events never move, provided that a stub's row is no longer than its event's.
A stub is longer for texts under 13 bytes, such as every reaction, so its row leaves out an id of 20 bytes that the stub itself gives. Eviction does move rows, so a phone rewrites its events too.

PostgreSQL has no such setting, so it gets `VACUUM FULL`. Its planner also samples values into `pg_statistic`, which is switched off for the columns with text. Its log cannot be reached without a superuser, and is left to two settings in the manual.

## The browser

A page does not load a room's whole history, so it cannot know of every deletion. It asks its host which of its copies are stubs there. That also gives it the node's day, with no clock of its own.
