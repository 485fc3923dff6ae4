# Packages for `node/`, and a type for notes

## The problem

`harbor.node` had 102 files side by side. `StoredHistory` built six services and handed them out, so nearly every class could reach every other, and no package could be split off without a cycle. About 40 classes wrote notes as strings, each in its own way, and no page said which notes exist.

## Packages

The plan had nine packages, with `Request` beside `Replica`. That cannot be free of cycles, since `Replica` uses every package. These changes gave [the layout](../docs/architecture.md#inside-a-node).

| Cycle | What broke it |
| --- | --- |
| `StoredHistory` and its services | `Replica` builds them, and each user is given those that it needs. `Signing` is made once, and owns the time credits and kept lists |
| Signing asks the guard on cuts, and a server's `KEEP`s are signed | Two packages: `cut` below `signing`, and `moderation` above it |
| Recovery reads the servers' logs, and sharing the line asks recovery | Two packages: `replication` below `recovery`, and `line` above it |
| `Backfill` owned `BlindCuts` | It tells a small interface, `Backfill.Proofs` |
| `Standing` implemented `TipPoll.Host` | The interface had no other use, and is gone |
| `Showings` and `HeldAtHome` called `Replica` | They use the store |
| The guard and `Backfill` read a `Request` | It lies in `commit` |
| `Syncs` and the work-arounds for stock clients | `Syncs` knows them as `StockClients`. The token's parts and the synthetic events stay in `feed`, since every sync's types name them |

The compiler's tree API listed what is used across the new borders, and only those 368 declarations became public. That is the price: Java has no visibility between a package and the world, so other modules can now name `StoredHistory`. They cannot get one, since `Replica` does not hand it out.

## Notes

| Option | |
| --- | --- |
| Rewrite every note as versioned JSON, by a migration | One form for all, but it rewrites stores that may be full, and changes the bytes that the simulator charges |
| Put the version in the key | A reader must try each key, and an older program would take the note for absent |
| **Version 1 is the bare text, and a later one has a prefix** | Chosen. No stored byte changes, and an unknown version is an error |
| One registry of all notes | It would need every package's types, and so make cycles. A test finds the constants instead, and compares them with [the table](../docs/stored-state.md) |

Typed notes were guessed to save 300 lines. They save none: a codec is as long as the parsing that it replaces.

Three forms of version 1 are still told apart by their fields, since releases have stored both: `recovering.home`, the marks of logs, and `monitor.gateways`. A guest's record and a user's account data remain text to the `Note`, because they are merged and compared as text, and the first has a version of its own. The files in the data folder keep their forms.

## The check

`tiny`, `faults`, `mule`, `wrong-clocks`, `hostile` and `gateways` were simulated before and after. Each record is the same line for line, but for the last, which has the real processor time and memory. Every write of a note in those runs, 17,815 in all, was logged and is the same too.
