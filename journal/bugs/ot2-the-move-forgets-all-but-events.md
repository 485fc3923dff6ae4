# ot2, ot10, ot11. The move to PostgreSQL forgot all but the events

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `StoreCopyTest`, `StoreMoveIT`
- **Cost:** the server serves only once the copy is done, where it used to serve a partial history meanwhile

**How it showed.** After the manual's move, a ban from a cut-off hall hid talk that the server had held in time (ot2). A repeated request posted twice, and followed rooms were gone (ot10). An upgrade and a move in one stop ended every token and password (ot11). The old store had been deleted by then, and its receipt said that all was taken in.

**Cause.** The move was a restore. It carried the events and a list of two kinds of note, and each note that was added since had to be remembered there. The check before the deletion looked only at events.

**Fix.** `StoreMove` copies every row of every table into the empty database, in one transaction, before the node is assembled. Each block is read back and compared. No list of notes is left to forget. The note that allows the deletion is written into the source first, so it commits with the copy, and a kill at any moment either repeats the move or finishes it. The node never runs on a part of its store, which also ends ot1, ot15 and ot19 for a move.

Of several stores of the node's own in the folder, the one with the most commits moves. A file's date would not do, since `cp -r` makes the older copy the newer file. A damaged store cannot move whole, and is salvaged as before.

**Considered.** A generic `SELECT *` would lose the difference between null and 0, since `Database.Row` has no nullable number. Going through `Rows` keeps it, and checks each checksum at both ends.
