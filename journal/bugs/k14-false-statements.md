# K14. The documents made statements that were false or out of date

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** none; the documents were read against the code and this journal
- **Cost:** none measured

**How it showed.** The documents were read against the code and the scenarios.

**Cause.** Sync was redesigned, and rules were changed, without every page being read again.

**Fix.**

| The statement | Now |
| --- | --- |
| guarantees.md listed "the only exceptions" to "never dropped", and left two out | [K5](k5-p3-r6-venue-ban-erases-bystanders.md) and [W3](w3-p1-lost-target-strands-messages.md) are fixed. The list was checked again against the protocol |
| The limit of a phone in a pocket was narrower than what happened | [The bug is fixed](k4-y8-pocket-without-connections.md), and the limit is gone |
| 500 and 3,000 phones were listed as held | guarantees.md says on which radios, and which scenarios miss |
| "None lost a message", of fuzz seeds | It says which seeds, and that others did |
| "`StrangerTest` holds today's code to a limit for each attack" | It says which attacks, and in what hall |
| performance.md showed that `summit-links` catches up in 192 s | It gives the later figure |
| protocol.md named two keys of settings | It names all |
| The README said that `scripts/test` runs every check | It says what is left out |
| baseline.md named a tag that does not exist | It names the commit alone |
| The sweeps, a new phone's figures and those of attacks were of the first design of sync | All were taken again at `1b5250d3`. The sweeps showed two bugs that had no entry: [K20](k20-runs-of-losses-cost-air.md) and [K21](k21-long-rows-miss-ten-seconds.md). [The attacks](../attacks.md#the-first-designs-last-figures) that were not run again are in the journal |
| So were the Summits' | Those are [in the journal](../summit-first-design.md), and performance.md has the present design's |
| An attack's multiple was "under 10" once the reserves were spent, but for false shortages | Four more reach 10 to 21 after a newcomer has come, and the table shows them |
| guarantees.md cited a fixed bug as a limit, and seemed to say that `SummitIT` runs all three Summits | The limit is gone, and it names the two that no test runs |
| client-api.md said that a browser can leave a room half made, and left out a call that needs no token | It cannot, and the call is named |
| A gateway's heap, the file `behind`, the size of account data, the purposes of signatures, the simulator's dialling, and two tests' names | They are as in the code |
| SQLite was called faster than PostgreSQL | That was measured with one sync for each commit, and there are now two. The claim is gone |

The pages' limits were compared with the code's constants, and all links, anchors and names of tests were checked by a script.

**Not measured again.** The figures of the store, the takeover, the servers under load and the hostile badges name their commits, which are older. They need a quiet machine.
