# A server is whole when it has no debts

**The problem.** Whether a server had all that it once had was worked out from seven flags, a file's time of change and whatever its store happened to know. It erred both ways. A phone made a loss good ([se8](bugs/se8-a-phone-makes-a-lost-home-whole.md), [se14](bugs/se14-a-phone-makes-a-lost-gateway-whole.md)), and so did a sibling that had been cut off ([KC5](bugs/kc5-cut-off-sibling-vouches.md)). A store that was being taken in counted for nothing ([ot1](bugs/ot1-ready-before-taken-in.md)). A power cut passed for a loss ([KC2](bugs/kc2-a-power-cut-passes-for-an-old-copy.md)), and some real losses could never be made good ([se10](bugs/se10-gateway-without-a-line-never-recovers.md)).

**The rule.** A loss is entered only on evidence, and is one stored value (`Loss`): the evidence, where the old log ended, and who has been heard since. It is owed to the servers that are known beside the keys. With the stores that are being taken in, that makes the `Debts`, of which all that a server says of a loss is a pure function. Only a log that is read to its end pays one, and a phone has no log. This replaces the rule of [who can make a loss good](who-can-make-a-loss-good.md).

| Option | Why not |
| --- | --- |
| A sibling always vouches | KC5 |
| A sibling never vouches | One hall that is packed away would cost 15 minutes even when the sibling provably has everything |
| A sibling vouches if it saw the stream close just before the restart | A real restore takes minutes, so it would serve only tests |
| Trust the marked end of the log after a reboot too | That mark is not synced. A power cut can set it back to just where the sibling was cut off |
| Gateways always read one another's logs | Each would name every event to every other. They do it only for a loss, and only after sync has filled the store, when equal checksums spare all the ids |
| A gateway owes its loss to every gateway too | What only another hall has is beyond an ordinary split, for the home server as well. Every emptied gateway would wait for every hall that is off |
| A debt ends only when an operator waives it | It needs a new control, and a hall that nobody attends could never close a room. The 15 minutes stay |

**The test.** `WholeOrBehindTest` runs five shapes of venue through splits, restarts, power cuts, changes of owner and five kinds of loss, with each server's marks in a real data folder. Its stores are in memory, since a store syncs every commit. On the code before, 24 of its 50 seeds fail, in both directions and in every shape. They show se8 and se14. They miss KC5 and se10, which have stories of their own, and KC2, which needs real time to pass. Now all pass.

It found two more bugs. A home server that had lost events never heard a gateway with no line, and so always waited its 15 minutes. A neighbour now reads that gateway's log for it, and is believed, so a stolen gateway could end that wait early. And a gateway that was restarted within ten minutes of a loss that had been made good took that for another loss.

**What is left.**

- `CatchUpState` and `Recovery` still decide by timers how long a node holds its sends and its sanctions in one room. Phones need that, since they have no logs to compare.
- An image of a whole disk leaves no evidence until a server shows its mark. Gateways keep no marks of one another, so with no home server it is never noticed.
- A gateway with no line is heard for a home server only through a gateway that has dialled that very server.
- A folder that was only moved is still taken for an old copy (ug5). A disk that once served still counts for its badge where the server has no record of it ([KC6](bugs/kc6-a-gateways-old-disk-counts.md)).
