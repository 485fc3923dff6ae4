# K14. The documents made statements that were false or out of date

- **Status:** partly fixed
- **Test:** none; the documents were read against the code and this journal
- **Cost:** none measured
- **Known issue:** The figures in docs/scale.md, those of the summits and of a new phone in docs/performance.md, and those of attacks in SECURITY.md were taken with an earlier design of sync, and have not been taken again. Each page says so. Run the commands beside them for today's.

**How it showed.** The documents were read against the code and the scenarios.

**Cause.** Sync was redesigned, and rules were changed, without every page being read again.

**Fix.**

| The statement | Now |
| --- | --- |
| guarantees.md listed "the only exceptions" to "never dropped", and left two out | [K5](bug-k5-p3-r6-venue-ban-erases-bystanders.md) and [W3](bug-w3-p1-lost-target-strands-messages.md) are fixed. The list was checked again against the protocol |
| The limit of a phone in a pocket was narrower than what happened | [The bug is fixed](bug-k4-y8-pocket-without-connections.md), and the limit is gone |
| 500 and 3,000 phones were listed as held | guarantees.md says on which radios, and which scenarios miss |
| "None lost a message", of fuzz seeds | It says which seeds, and that others did |
| "`StrangerTest` holds today's code to a limit for each attack" | It says on one seed, and which attacks it leaves out |
| performance.md showed that `summit-links` catches up in 192 s | It gives the later 500 s too |
| protocol.md named two keys of settings | It names all |
| The README said that `scripts/test` runs every check | It says what is left out |
| baseline.md named a tag that does not exist | It names the commit alone |

Left to do: take the old figures again, with `scripts/sweep` and the commands on those pages.
