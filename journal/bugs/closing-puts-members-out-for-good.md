# A closing that had not seen a join puts that member out for good

- **Status:** fixed
- **Found by:** outside tests of servers that had lost events (se8, se13, se14, KC5). Each was a wrong guess that a node was up to date, and this is the harm that they shared
- **Test:** `FarBehindSignerTest`, `WitnessedJoinsTest`
- **Cost:** version 6 of the rules. A room's state can now depend on one sort of `KEEP`, which every window carries: 20 bytes for each member who was let back in. A room that has had its rule set reads its `KEEP`s twice in a resolution. A stolen server can let anyone into a room that was once public, until it is revoked

**How it showed.** An organiser made a room private at a node that lacked some joins. Those people were no longer members, and only an invitation for each could mend that.

**Cause.** A closing keeps the joins that it lists, since any other may be backdated. Servers vouched for talk that they had in time, and for no act.

**Fix.** A server that had a join before the closing's date signs a `KEEP` that lists both, and the closing then keeps that join. A backdater gains nothing, since she cannot choose when a server first had her join. The verdict on a server's `KEEP` needs no walk, so those are read first, and the walk treats the join as if the closing had listed it. Her later talk, her invitations and her power events all come back by the ordinary rules.

A room that was once public is not encrypted, so a stolen server could already read it, and restore anybody's talk there.

**Other forms that were considered.**

| | Why not |
| --- | --- |
| The server signs an `INVITE` for each | State would follow from acts alone. But a state event weighs 64 times its bytes, so a gateway could afford about 500, and a new join would still be needed |
| The closer's node invites them when it hears | Her key may be in a browser that is closed |
| Any `KEEP` that lists a join and a closing, with no mark | Pardons of earlier releases list closings, and old histories must keep their state |

**What is left.** A join that no server had before the closing stays out, like talk before a ban that no server had. So does a guest whose inviter was removed. A server looks at a room's old closings again at that room's next act, so people whom an earlier release put out can come back then.
