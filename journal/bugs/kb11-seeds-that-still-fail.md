# KB11. Some of the fuzzer's seeds still fail

- **Status:** partly fixed
- **Found by:** the fuzzer
- **Test:** `FuzzTest.whatOnceFailed` with `lone-phone-searches-too-slowly`, `NeighbourhoodTest`; expected to fail: `OpenSeedsTest`
- **Cost:** about 120 bytes a second for six minutes, from a phone whose user writes with no neighbour, on a venue's Wi-Fi without multicast

**How it shows.** Of the 1,500 plain seeds from 910001, 12 failed, and one of the 150 halls of strangers from 920001. The first finds, in which a phone did not say that it was catching up, are [mended](rs4-wide-count-hides-a-gap.md). The third day's 70032 and 70089 pass, as does 911162 with its idle air, but by a new draw and not by a fix.

| Seeds | What breaks | Cause |
| --- | --- | --- |
| 90, 5440, 70248, 910237, 910502, 911311; 920043 of the strangers | A join of a room that the phone has never seen is refused, or is unanswered when the phone goes down | On the first three, [nobody in reach holds the room](pl7-join-of-a-room-out-of-reach.md). The others were not traced |
| 5054, 910401, 910574 | A server has not taken a ban when it goes down, 6 to 13 s later | Most likely the guard on cuts, which waits for other nodes' word |
| 910044 | A gateway refuses a kick | Not traced |
| 910087, 911059, 911313 | Talk from after a ban is shown in the end | The ban is dated ahead of the restoring server's time: [KB34](kb34-a-creator-spends-what-a-server-restores.md) |
| 910713 | For a second, a window starts at a message that is not in the room's final view | Not traced |
| 70068 of the third day | The newest talk comes after 107 to 129 s, for a limit of 90 | See below |

**911358 is fixed.** A phone stayed alone on a Wi-Fi without multicast, so its message reached nobody. The lost disks were not the cause. Its only neighbour had a configured peer, and so made no search. The phone's own scan probed that neighbour three times in 13 minutes, and a run of losses took every answer.
The scan grows slower and wider, so in the end it comes back to a near address only after hours. Now a message that is written with no neighbour has the 64 nearest addresses probed twelve times over (`SubnetScan.hurry`).
Four passes were tried first, and were too few: the seed loses eleven answers in a row. A phone that only reads, or whose neighbours are at far addresses, still depends on the slow scan.

910713 holds since [the lab's timing changed](../an-honest-lab.md). Its cause was not shown to be mended, so the new draws may only hide it. 70068 is late again, with 112.3 s.

**The third day's 70068.** Dozens of queries on the broadcasts ran into their limit of 28 s. In the one that was traced, a hub passed the query to a gateway that answered only its fifth try, 22 s later.
A hub takes for its upstream whichever beacon has the fewest hops (`GatewayRoute`), however badly it is heard. To prefer a hub that is heard well was not tried.

**Without [a rate on Bluetooth](../no-rate-for-bluetooth.md).** The 2,000 plain seeds from 1100001 were run, and 66 with all extras from 2001. Findings of one passing fault in the servers' status are left out.

| Seed | What breaks | Cause |
| --- | --- | --- |
| 1100659 | Four messages never arrive | A collapse of the channel. It is mended |
| 1101095, 1101206 | A step is refused, or is unanswered | Not traced |
| 1101597 | Talk from after a ban is shown in the end | KB34's limit, from the other side. The home server's clock is six hours slow, and the talk is dated by it. The moderator's clock is right, and her ban, in the first 30 s, reached no server for two minutes. With the home server's clock right, the seed holds |
| 2001, all extras | A window seems to lack 57 messages | **The checker is wrong.** The phone held them all. A ban had withdrawn them, and a `KEEP` restored them 2 s after the gap had closed |
| 2033, all extras | Idle air | Not traced |
| 2066, all extras | 16 messages are shown on two phones, and hidden again | Their author was destroyed before they had left it, and an earlier one of its messages did not get through. [A window shows such talk](../../docs/windows.md#what-a-liar-can-do) until its gap closes. Which one was lost was not checked |

Before that change, 1,000 plain seeds from 1000001 broke no promise of delivery, order or equal views, and nor did 100 halls of strangers from 3001, which ran without the audit.

**The audit is stricter than deposits are.** With the patch of the windows on `3424787c`, seed 3 with all extras showed a reply as having left, though no single other disk had all that it needs, and no server had the rest.
The rest was another author's talk, which the phone had pulled. [A deposit](../../docs/carrying.md#deposits) takes only eight such events. Each was on at least three other disks, so either device could have been lost. Nothing was changed.

With the collapse mended, and before holders, the roster, the trunk and the line, the 2,000 plain seeds from 1200001 broke no promise of delivery, order or equal views. On 1200113, 1201078 and 1201976 one step was refused or unanswered.

The 2,000 plain seeds from 1300001 were run while [mechanisms were being deleted](../switching-off.md), half on each of two commits. **One broke the promise of equal views.**

| Seeds | What breaks | Cause |
| --- | --- | --- |
| 1301802 | The desk ends without 53 events that others hold | [Two stars](../two-stars.md). It is mended |
| 1300712, 1301527 | Talk from after a ban is shown | [KB34's limit](kb34-a-creator-spends-what-a-server-restores.md), under a slow home server |
| 1300325, 1301205, 1301818 | A step is refused, or is unanswered | Not traced |
| 1300649, 1300827, 1301436, 1301916, 1301920 | Idle air | Not traced |

Eight of these were run at `aff6483a` too, and all but 1301436 fail there in the same way. 1301818, 1301916 and 1301920 were not.
