# se1. One new push rule wipes out all the earlier ones

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `OwnStateTest.aHostThatLacksHerRecordUndoesNoRuleOrTagButThoseThatSheNames`, `OwnRecordTest.herRulesAreInTheOrderThatSheHasGivenThem`
- **Cost:** up to 32 KiB of deleted rules and tags in a record

**How it showed.** A gateway had lost its store, or had no line. Her first call there muted a sixth room, and every host then had only that one. A room's tags went the same way.

**Cause.** All rules were one item, of which the last write wins. The host made that item from its own empty record, though the client had asked for one rule.

**Fix.** Each rule, each changed field of a default rule, and each tag is an entry that merges by itself. A rule has a rank for its place. A call writes just the entries that it names, also where they seem to change nothing, since the host may lack the entry that they overrule.

**What was rejected.**

| Way | Why not |
| --- | --- |
| Work the entries out as the difference between the old and the new item | Enabling a rule at a host that has not heard that it was disabled would write nothing |
| Turn an earlier release's item into entries | A gateway keeps a past guest's stale record, whose deleted rules would come back. So that item stays whole, merges as before, and the entries are laid over it |
| Hold a guest's calls until her record has come | It does nothing in an outage. And an ignore list that a client made from an empty record would then unblock everyone whom it leaves out |

**What is left.** A type that Harbor does not know, such as `m.direct`, is put whole by its client, and the last one still wins.
