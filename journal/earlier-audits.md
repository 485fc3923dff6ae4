# The audit's earlier runs

Someone who wrote none of the fixes ran [the audit](../audit/README.md), which then had two programs, `audit/outside/check` and `audit/run`, and held the code to [the frozen list](../audit/outside/PROMISES.md) of 88 promises.
Numbers such as P2 are those of the bugs in [the journal](bugs/README.md). **The verdicts are of `168abfab`.** Neither check has been run on later code, such as the further fixes in `92787c89` (M89, M92) and `2b63f635` (N114).

| | At `6803a93` | At `168abfab` |
| --- | --- | --- |
| Held | 45 | 42 |
| Held in part | 9 | 6 |
| Narrowed | | 3 |
| Broken | 14 | 28 |
| Not checked from outside | 20 | 9 |

Of the 28, two were broken by their checks on this code: B13 by P2, and B17 by one run of a scenario. The other 26 are contradicted by [known issues](../docs/known-issues.md), which those checks did not meet.
The two columns are not equally strict, since the first counts only what a run broke. Most of the known issues were found by a wider search since, but some came with fixes, such as N119 and Y108.
No run lost a message that it owed, but for P2, and in every run that finished, all nodes ended with the same history and state.

## The runs

Each seed was run once, and no fault was left out. The machine had 32 cores, and other work shared them.
"A demotion drops nothing" and "a closed-room kick drops nothing" broke in every case that a run of `faults` had, and [cannot be kept](bugs/p2-kick-drops-earlier-messages.md). The table lists the other failures.

| Code | Run | Seed | Load | Confirmed | Also broken | Forgeries caught |
| --- | --- | --- | --- | --- | --- | --- |
| `6b53d01d` | `faults`, open Wi-Fi | 4601 | about 100 | none | It stopped while its users joined | not tried |
| `6b53d01d` | `faults`, guest Wi-Fi | 4602 | 65 to 209 | 3,207 | none | 67 of 68 |
| `6b53d01d` | `faults`, open Wi-Fi | 4604 | 50 to 209 | 3,611 | none | 68 of 68 |
| `6b53d01d` | `audit/run` | 76001 | 65 to 209 | 1,780 | `stock_skips_nothing`, 1 of 502 | 57 of 57 |
| `8e0f318d` | `faults`, open Wi-Fi | 4701 | not recorded | 3,508 | none | 67 of 68 |
| `8e0f318d` | `faults`, guest Wi-Fi | 4702 | out of memory | 2,631 | "a path is used", 38 of 1,218; "stock skips nothing", 64 of 11,338 | 67 of 68 |
| `8e0f318d` | `audit/run` | 77001 | not recorded | 1,517 | `left_is_true`, 1 of 2,300 | 57 of 57 |
| The first fixes of M92 and M93 | `audit/run`, by their developer | 77101 | not recorded | 1,609 | none of 30 | 57 of 57 |
| `9688bf6a` | `faults`, guest Wi-Fi | 4711 | 17 to 53 | 3,670 | none | 67 of 68 |
| **`168abfab`** | `faults`, open Wi-Fi | 4712 | 50 to 116 | 4,038 | none | 65 of 68 |
| **`168abfab`** | `faults`, guest Wi-Fi | 4713 | 55 to 173 | 3,795 | none | 68 of 68 |
| **`168abfab`** | `audit/run` | 77201 | 58 to 173 | 1,505 | `left_is_true`, 1 of 2,275; `stock_skips_nothing`, 34 of 625 | 57 of 57 |

A forgery that was not caught had no case in that run.

| Failure | Whose fault | What happened |
| --- | --- | --- |
| 4601 | Not known | A gateway closed the connection of a guest's join with no answer, and logged nothing. The same happened once at `6803a93`. [M100](bugs/m100-failed-request-is-closed-in-silence.md) has mended the ways to a silent close that were found by reading |
| 76001 | Harbor's | After a wipe, a guest's plain sync lacked 82 messages for 0.9 s. That has been fixed since, under M82 |
| 4702 | The machine's | It ran out of memory, and even the recorder wrote nothing from 306 to 390 s, nor from 392 to 565 s. Every failed case spans that stall. Nothing was lost |
| 77001 | The check's | A browser carried a message out of a gateway that was cut off, which the check took for impossible. It has been corrected. A second reader judged the record again, and all 30 checks hold |
| 77201, `left_is_true` | The check's | One badge was signed in at two hosts. The home server said `reached_home`, and 38 s later a gateway said `left_this_device`. The check tells disks apart by their number alone, and took that for a step back. On no host's own disk did a state go back |
| 77201, `stock_skips_nothing` | The check's | Two wiped phones could read a public room before their user's join had come back, and no sync may list it until then. The check allows for that after a wipe, but not if the disk is then damaged, as both were. It is the case of seed 9302 again. With the wipe counted, no case is left. The clients were given the messages 4 s and 55 s later |

Neither check was changed for 77201, so it stands as a failed run, and other seeds can fail in the same two ways.

## Traffic and scenarios

| Code | `wire`: 100 phones, 1 Mbit/s, 10% loss | Seed | Messages a second | Traffic, × message bytes | Within 1 s | |
| --- | --- | --- | --- | --- | --- | --- |
| **`168abfab`** | open Wi-Fi, at a load of 29 to 129 | 4714 | 2 | 2.65 | 94% | pass |
| `6b53d01d` | open Wi-Fi | 4603 | 2 | 2.64 | 94% | pass |
| `e663449` | guest Wi-Fi | 4112 | 2 | 1.95 for each receiver | 97% | pass |

[The scenarios](scenarios-after-the-fixes.md) were simulated at `168abfab` by a developer, and the verdicts that need one rest on that table. Of 150 runs, 133 kept every promise, and 17 missed a limit on time or traffic.
`air` was not run, and `faults` with client isolation was last run at `10a43fb8`.

## The reproductions

The reproductions of the bugs at `6803a93`, which are kept outside this repository, were all run at `9688bf6a`, at a load of 12 to 116: **127 right, 6 still show, 2 did not run.**
Sync changed after that, so its 18 scripts were run again at `168abfab`, with K3 and K9, and each verdict was the same.

Two of the eight are open bugs. The others assume something that a fix has changed. M13 was adapted and run at `168abfab`; the other adapted runs were made at `9d0c918`.

| Reproduction | Result | Why | The project's test |
| --- | --- | --- | --- |
| K3 | shows | Open: *keynote-hall* catches up after 45.5 s, where 45 s are allowed, and two rooms of *changeover* have 77 and 78% in time | `AcceptanceTest.crowdedFloorsKeepTheScenariosOwnLimitsToo`, expected to fail |
| K9 | shows | Open: of its four seeds, 62 catches up too late, and 923820 has too much traffic when idle | `ExtrasTest.aCrowdOnAThinChannelGetsALargeBacklogWithinTenMinutes`, `ExtrasTest.aFloorWithWalkersAndPocketsFallsQuiet`, both expected to fail |
| P1 | shows | It has a model of the old browser. Once that carries `needs`, it passes | `BrowserKeyTest.aBrowserIsGivenAllThatMayBeLostWithItsHostAndBringsItToTheNext` |
| D2, and its control | shows; did not run | Its nodes have no interface, and no longer reach each other. Given loopback, both pass | `PocketNoticeTest.aNotificationIsShownBeforeThePhoneSleepsAgain` |
| R7, a revoked organiser's room | shows | A step of the attack is now refused. Without that step, it passes | `ModerationTest.anOrganisersRoomStaysOfficialOnlyIfTheRevocationKeepsIt` |
| D1 | shows | The attacker's own node now refuses the reply, so the phone is never tried. It was not adapted | `MessageNoticesTest.tellsOfAMentionThatRepliesToAnOverdrawnBadgesEnrolment` |
| M13 | did not run | `venue revoke` now refuses its node. With `--force`, it passes | `HostingTest.aLongPollGivesNothingAfterItsSessionHasEnded` |

## Runs with following and windows

Both were `faults --restore`, and both failed. In each, nothing was lost and every removal held.

| Commit, seed | Broken | What is known |
| --- | --- | --- |
| `a4dccba9`, 7303 | "delivery moves forward", once | A gateway took a mark back after a power cut. It held in the next run |
| | Six checks, at four wiped phones | The client's model did not know of windows. With one that does, all six held in the next run |
| `1af0c493`, 7304 | "all settle", "same history" and "same state", at one phone on the internet | Its own three rooms were whole. It lacked the three that it had not joined, as it may, while the audit still asks every node for everything. It answered for two of them with an empty history, and said that it was not catching up |
| | "stock skips nothing", 41 of 11,402 | The stock client of one wiped phone, which had a window, got those messages after 45 to 59 s. The limit is 45 s |

## Verdicts up to `8f2f827a`

Someone who wrote none of Harbor ran [the audit](../audit/README.md), and held the code to [the frozen list](../audit/outside/PROMISES.md) of 88 promises and to the newer ones below.

**But for what moderation withdrew, no run lost a message that had left its device, and in every run all servers and all members of a room ended with the same history and state.** Two promises broke:

- A demotion, or a kick from a closed room, withdraws what its target had said beyond a split, if no server had it. It stays stored, and a moderator must restore it.
- A wiped phone on Wi-Fi once took 66 s to fill its rooms behind their newest messages, where the audit allows 45 ([N122](../journal/bugs/n122-window-stalls-after-a-lost-disk.md)).

### The runs

Each seed was run once, with no fault left out. The machine had 32 cores, and other work shared them. **Nothing later than `8f2f827a` has been audited, and sync has changed since.**

| Code | Run | Seed | Load | Confirmed | Broken | Forgeries caught |
| --- | --- | --- | --- | --- | --- | --- |
| `67ce3494` | `rough` | 8101 | about 50 | 3,071 | none of 64 | 21 of 22 |
| `67ce3494` | `faults` | 8102 | about 60 | 3,756 | "a demotion drops nothing", 4 of 10; "stock skips nothing", 19 of 16,058; "replies follow", 2 of 103,694 | 72 of 73 |
| `67ce3494` | `rough`, with more checks | 8103 | up to 115 | 2,780 | none of 69 | 28 of 29 |
| `618af72e` | `faults` | 8108 | up to 97 | 3,718 | "a demotion drops nothing", 10 of 10; "a closed-room kick drops nothing", 6 of 6 | 77 of 77 |
| `618af72e` | `powers` | 8111 | up to 97 | | none of 61 | |
| **`8f2f827a`** | `faults --restore`, guest Wi-Fi | 8113 | up to 69 | 3,235 | none of 48. Moderators restored 34 events | 76 of 77 |
| **`8f2f827a`** | `powers` | 8114 | up to 23 | | none of 61 | |

A forgery that was not caught had no case in that run. No miss on time is put down to the load.

| Failure | Whose fault | What happened |
| --- | --- | --- |
| The demotions and kicks | Harbor's, by design | No server had shown any of the 20 messages. Those runs had no moderator to restore them |
| "stock skips nothing" | Harbor's | N122, as in seed 7304 before. Of the run's 21 gaps, 16 closed within 25 s, and the others after 32, 51, 66, 66 and 67 s |
| "replies follow" | The judge's | The target lay before the phone's window. It was withdrawn later, so the judge lacked its place |
| Seeds 8105, 8106 and 8109 of `faults` stopped before any fault | The launcher's | In the last, and presumably in all three, `venue room` printed a warning of the JVM before the room's id. That is mended |
| Seeds 8104, 8107 and 8110 of `powers` each failed one control | The check's | It took the emulated radio's first byte for part of the seal |

`wire`, `air` and `faults` with client isolation were not run. [The journal](../journal/earlier-audits.md) has earlier runs.

### The frozen list

"Held" means that no run broke it, which is no proof. [The known issues](../docs/known-issues.md) contradict some of these in cases that the runs did not meet, such as B5, B7, B9, D17, D21, D22, D48 and D49.

| Promises | Verdict |
| --- | --- |
| B1 to B9, B16, B21, B22: one history, durability, marks, order and full disks | Held. B1 and D5 are narrowed, since a phone keeps only its own rooms, and B8 by a phone's window |
| B11, B12: waits on Wi-Fi | Held, in calm talk among 26 phones |
| B13: a split drops nothing | **Broken** unless a moderator restores, as above |
| B14, B15: forged and banned events | Held, for damaged frames, forged badges and bans |
| B10, B17 to B20: waits on Bluetooth, traffic and size | Not checked here. [The scenarios](../docs/performance.md) measure them, and some miss |
| D1 to D12, D14 to D18, D20, D22 to D28, D30 to D39: disks, backups, order, search and moderation | Held, as far as the list names a check |
| D42 to D44, D47, D49, D50: guests, browsers and stock clients | Held, by models of those clients |
| D48: a stock client gets everything | Held in the end, but **late** (N122) |
| D55, D57 to D59, D62, D64: crashes, tokens, secrets and guest Wi-Fi | Held |
| D13, D19, D21, D29, D40, D41, D45, D46, D51 to D54, D56, D60, D61, D63, D65, D66 | Not checked here, or no run had a case. They are left to the tests |

### The newer promises

| | Promise | Check | Verdict |
| --- | --- | --- | --- |
| E1 | Every server has everything, and every phone the whole of its user's rooms | "all settle", "same history" | Held |
| E2 | A phone says that it may lack a room which it does not keep | "same history" | Held. Seed 7304 broke it, and it was mended |
| E3 | Everyone gets the announcements without a join | "members follow from what was done" | Held |
| E4 | A window is whole and in its final order, and its gap is declared | "sender order", "never swap", "partial is not whole" | Held |
| E5 | A gap is filled at once where a user waits | "stock skips nothing" | **Broken** (N122) |
| E6 | A server's receipt is true, and no mark goes back | "reached home is true", "delivery moves forward" | Held |
| E7 | Talk that a server had before a demotion or kick stays, and a moderator can restore the rest | "a demotion drops nothing", "demotions hold" | Held |
| E8 | Every member reads all private talk, and no other node has its words | "members read all private talk", "outsiders have no private talk" | Held in one run, among six phones that stayed members |
| E9 | Only the organisers read a report, but for one who is reported. Its evidence outlasts an erasure | `powers` | Held |
| E10 | What is deleted leaves every node's files, and so do an erased person and an ended event | `powers` | Held, on SQLite |
| E11 | No relay can censor with a stub | `powers` | Held, for a stub that a browser brings. Stubs in frames are left to `ErasureTest` |
| E12 | A file arrives whole, is stored encrypted, and goes with its message | `powers` | Held, with no faults |
| E13 | Without a badge, nobody reads or forges a frame | `powers` | Held, on an emulated radio. A replayed frame is taken, and doubles nothing |
| E14 | A desk issues only attendees' badges in its range, and only an organiser ends or erases one | `powers` | Held |
| E15 | Any one of several home servers is enough, and one that starts catches up first | none | Not checked here |
