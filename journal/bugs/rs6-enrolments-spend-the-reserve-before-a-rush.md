# rs6. A crowd's enrolments spent the reserve for answers, so its rush ended without parcels

- **Status:** fixed
- **Found by:** a developer, by running the scenarios on new seeds
- **Test:** `RosterTest`, `CrowdOfStrangersTest`
- **Cost:** a stranger can draw five airings of a crowd's roster in an hour, beside the reserve

**How it showed.** `keynote-hall` missed both limits on all three new seeds.

**Cause.** All who overhear an answer count it against their reserve, which holds three airings of everything. Five hubs or more had aired the enrolments, and then each aired the rush.
Ten seconds after it they had no reserve left, and sent the rest event by event.

**The first fix.** When a heavy rush begins in a crowd that has had a roll call, each node gets the crowd's share of its reserve back (`AnswerBudget.restoreForRush`). Only signed talk makes a rush.

| Caught up, s, and air | Seed 9101 | 9102 | 9103 |
| --- | --- | --- | --- |
| Before | 58, 4.2 | 48, 4.4 | 85, 3.8 |
| After | 33, 4.0 | 65, 4.4 | 26, 3.5 |

One seed got worse, and three are few. The air follows the number of hubs, which [rs1](rs1-jam-before-a-word.md) explains.

**The second fix.** [The roster](../a-coded-roster.md) is not paid from the reserve, so the refund is gone.
