# One audit on real processes

**The problem.** There were two programs, written apart. `audit/run` (18 files, 2,969 lines) ran 17 nodes on emulated radios. `audit/outside/check` ran 32 on real links in network namespaces.
Each had its own model of the browser, the guest and the stock client, so every change to the client API had to be made twice, and version 3 of the events changed how both enrol.

**The options.**

| | For | Against |
| --- | --- | --- |
| Keep `audit/run` | It needs no root | It has no real links, power cuts, backups, edits, threads, demotions or venue bans, and its results are not held against the frozen list |
| Put its faults and checks into `faults` | One run covers everything | It changes the workload of a check whose seeds and verdicts are on record, and Bluetooth breaks the checks of waits |
| **A new part, `rough`, on the same rig, clients and judge** | `faults` stays as it was, and every check of `faults` now runs on radios too | A whole audit takes two more runs |

About half of the old program's 30 checks asked something that `faults` did not. They are now in `rough_judge.py` and `doors.py`, each with a forgery, and the whole part takes 600 lines. The rest had a counterpart in `judge.py` that is at least as strict at the end of a run.

**What did not carry over at first.** [All five are back](#the-audit-of-the-newer-features).

- The old program held every reading against the next sync, and the next plain sync. Now a client's screen is compared at the end, and a stock client must have each message within 45 s.
- It checked at every sync that a stock client's mark stays until the message has left. Now that is checked only while the host is alone.
- It filled disks with `RLIMIT_FSIZE` too. The quota and a real ENOSPC remain.
- Its halls were joined by Bluetooth, so it could check that all agree with the home server gone. Now each hall is checked by itself.
- Its guests could sign in by password throughout. Now passwords are tried only at the end.

**A moderator's hand.** No server can restore what met none before a demotion did, so "a demotion drops nothing" needs someone to tap. With `--restore` the moderators do. It is off in `faults`, since it would also hide a server that failed to restore what it had.
Each broken case there names the servers that had shown the message before the act.

**The first whole run** (seed 12, 50 s of faults, without the long pause, backups and revocations) had 827 confirmed events, and caught all 21 forgeries that had a case. It broke two checks, for one cause:
a gateway that had been restored alone said that it was catching up again, 45 s into a silence in which all 18 nodes held the same events. Its history and state were right.
The two checks were first given the two minutes for which the guarantees let a neighbour's gap stand. That was taken back when [a damaged count](behind-the-home-server.md#doubts-that-did-not-end) proved to have just this effect, and was mended.

| Later run, by the part's author | Confirmed | Broken | Forgeries caught |
| --- | --- | --- | --- |
| Seed 13, unicast Wi-Fi, on a trial version whose damage ended with the faults | 2,930 | "refusals have a cause", 7 of 726 | 21 of 21 |
| Seed 14, broadcast Wi-Fi | 2,782 | none | 23 of 23 |

In seed 13 a phone was wiped, paused 27 s later for 203 s, and on waking refused sends for 9 s as catching up. The judge allows that for 180 s after a lost disk, and counts the pause. It was left as it is, so `faults` can meet the same case.
In the three runs moderators restored 70 events, and none that was said after a removal was offered to them.

**What failed.** The first run was started in the background of a shell that then ended. The kernel hangs up on an orphaned process group that has stopped members, so the two nodes that were paused just then exited with status 0 when they were resumed. Start a run in the foreground, or with `setsid`.

## Changes since the list was frozen

No limit, timing or rate has changed, and no fault was taken out.

| Change | Why | Effect |
| --- | --- | --- |
| A browser keeps what its drafts need, and all its own events, and gives them to a host at which one waits. It brings each room's last event to a new host, sends `chat.harbor.seen`, and signs no draft that is too early | The app does | |
| A browser's answer to a message that was lost with its host is no longer excused | The browser now carries the target | Stricter |
| A browser tries again after a 409, and after a 404 to a reply, which goes without its quote after a minute. The first such refusal is still held to "refusals have a cause"; a 409 has one only after a move, a lost disk or a removal | The app does | The same, and the message must now arrive |
| A browser keeps the place of a reply whose target its host lacks, and lets later messages go ahead. It offers a new host all that only its drafter has accepted, and never gives up the order | The app does | The same |
| What a kicked user said is no longer excused as withdrawn | A kick from a public room must withdraw no talk | Stricter |
| "Kicks hold" no longer asks that what the target wrote after the kick, but before hearing of it, be withdrawn. It must now stay. Instead the target tries three posts once its host has shown the kick, and each must be refused; and one that never heard of it must end as no member | Talk written just before an unseen kick and just after it has the same bytes, so keeping the one keeps the other | **Weaker** for talk that races a kick. For closed rooms, see below |
| The room of an attendee who is banned from the venue is held to every check, and its members have a last word in it | A venue ban must withdraw only its subject's talk. Before, that room was excused from all checks but one | Stricter |
| A revocation that is refused, because the home server may be behind, is tried eight times and then forced | The command now refuses such a node. Forcing keeps the fault in every run | The same |
| The Wi-Fi's subnet is 10.76.0.0/16 | To keep clear of a range that is in use elsewhere | None |
| Three more forgeries, and a new one for "kicks hold" | For the changes above | |
| The forgery of a message that left while its host was alone picks one that was confirmed before company came | In seeds 4101 and 4102 it picked one that was confirmed later, which is no lie, and was reported as missed | The judge is the same |
| An attendee makes a closed room with everyone in it, and twice kicks someone across a split. "Closed-room kicks hold" asks that no node shows what the target wrote afterwards, or has the target as a member. "Same history" asks of the target's own node that it shows a beginning of the history. Six forgeries go with it | Since public kicks keep talk, nothing showed that other nodes reject a kicked user's events | Stricter. The other rooms have as much talk as before |
| "Replies follow" accepts a reply with neither its target nor the flag only in a reading of several pages, not on its last page, after a removal of the target's author has begun, and if the very next sync withdraws the target or asks for a new reading, which at the same host must lack the target too. Four forgeries go with it | Each page is true of its own moment, and in seed 4103 a ban took effect between two | Weaker for that one case, which no node can avoid |
| The forgery that takes away a stock client's marks has no case if no such client spoke while its host was alone | In seed 4403 none did, so it told no lie, and was reported as missed | The judge is the same |
| A browser asks its host for a time after all that it has shown | The app now does (W70) | Its posts no longer test whether a host orders them by itself |
| Badges enrol in version 3, with their labels, and a browser brings a new host both its last act and its last talk in each room | The app does | The same. Nothing more is excused |
| "Same state" leaves out one entry: the membership that a reader who follows the announcements with no join is shown as their own. In `rough`, such a follower counts as a member. Two forgeries go with it: the same entry in another room, and for another user | That entry is no event, and so differs by reader. In seed 7301 it was the only difference, in all 17 views | The digest and every event of the state are still compared. A client's join of the announcements now signs nothing |
| A client reads up to a phone's gap, and again whenever that changes. A restarted node is read across it. What a message needs may be absent only if it lies before the window that a phone, and no server, has declared. Two forgeries go with it | In seed 7303 four wiped phones had windows, and the model took their 503 for an empty room | The end views must still be whole. What is excused is counted |
| "All settle" asks for equal counts of the servers alone. A phone with fewer events must show the home server's events and summary in each room that its user is in. "Same history" and "same state" excuse a phone's view of another room only if every page and the summary say `catching_up`. Four forgeries go with it, and a second reader checked it | A phone keeps only its own rooms, so seed 7304 failed three checks by design | **Weaker** for rooms that a phone's user is not in, which are counted: 46 views in seed 8108 |
| A message's place is the first that any client was told, and not the one in the final history | In seed 8102 a reply's target lay over 12 s before a phone's window. A venue ban withdrew it later, so the judge had no place for it | The same rule |
| `rough` has the five lost checks, and an encrypted room | See below | Stricter. Its seeds draw differently than before |

## The checker's own faults, and talk by its date

Five runs on full cores had broken seven checks where Harbor was right. Then the rules began to fold earlier talk (protocol 5.5), which the judge did not know. Each row has forgeries. Most of them make up a whole removal, so that they have a case whatever the dice gave.

| Change | Why | Effect |
| --- | --- | --- |
| "Intact" asks that a removed user's own deletion has no reason if it is marked as restored. "Intact at every moment" lets it lack one once her removal has begun. Both print what differs, and so does "same history" | Harbor hides that reason, lest it give her a voice. All 8 broken cases of seeds 60203, 60211 and 60213 were this | Any other blank still breaks it, and a restored reason that shows now does too |
| "Bans hold" and its kin let an own deletion from after the act count. In a page it must be marked as restored. A revoked device's may delete only what the revocation left out | Protocol 5.5. Seeds 60203 and 60211 each broke once on this | Weaker by that rule. Stricter too: a later edit that shows only in its folded target now breaks it |
| New: "own deletions count" | Such a deletion is in no page, so nothing else would miss it | Stricter |
| "Reads as amended" counts a removed user's own deletion, and her edit of a folded message, though they are in no page | They show only in their target | The same: each must have been sent, and not refused |
| New: "a revocation drops nothing". The excuse for what the signing node had not seen is gone | Earlier talk of a lost badge is folded | Stricter. It excuses a message whose order key lies after the revocation, which 5.5 hides |
| "A demotion drops nothing" and "a closed-room kick drops nothing" no longer need a moderator. They do not ask for a reaction, or an edit of plain talk, that no server had | 5.5 folds neither. Before, both checks were always red for talk that no server had | They can pass. Weaker for those two kinds, which are counted |
| New: "what a server had is not folded". "Bans keep what was seen", "a ban drops nothing that a server had" and the stories' readings ask for plain talk | Being there no longer shows that a cut kept it, or that a server vouched for it | Without this, folding would have weakened them all |
| New: "only a removal folds" and "folded alike". "Same history" compares the marks `unwitnessed` and `restored`, and which deletion counts | Every node and sync must fold the same | Stricter |
| Talk from after an act may be folded if it is dated before it, and its writer's clock had been set back or it came within a second | 5.5 goes by the date | Weaker by that rule, and counted. Never under a ban, and never plain |
| "A backup is whole" reads one of several home servers by `harbor export`, if it answers every reading with 503 | It must not serve alone. In seed 60201, 1,060 of 1,160 cases broke, and showed nothing | Its messages are checked. Its edits, reactions and deletions are counted as not read |
| "A full node says so" records the refusal. It accepts only `CHAT.HARBOR_CATCHING_UP`, from a node whose status says so and whose disk was lost in the last 180 s | In seed 60211 the phone had been wiped 13 s before, and the record lacked the status | That this was the answer then is a guess. The next such case will say |
| "Doors are locked" asks of a token from before a lost disk that it is refused or opens its own guest's session. It is tried after every kind of loss | A backup brings tokens back (seed 60211), and `hosted-devices` now keeps them through a lost store | Weaker, since the promise is gone. Spent, revoked and foreign tokens must still get 401 |
| An overload refusal in a node's first minute has a cause if its thread waited 400 ms for a core in the samples from 2 s before to 1.5 s after. The rig reads that from the kernel's `schedstat` each second | Such refusals came just after starts on full cores. To excuse all of them would hide a start that is slow by itself | Weaker only where the record shows the wait, and counted |
| "Search is true" leaves out folded messages. "A moderator is offered what was said in time" no longer expects the author's own deletion | The client API says so, and the deletion counts without her | The same |
| "Times are the sender's" accepts the true time beside that of a wrong clock | A node that knows its clock to be wrong now dates talk by the venue's time. All 58 broken cases of seed 71002 were this, at one gateway | Weaker by that rule. A time that is neither still breaks it |
| The forgery for "sessions last" starts from a sign-in that worked | With two home servers the first got 503, and the forgery stopped the judge | The judge is the same |
| `faults`, `wide` and `rough` refuse fewer than 12 phones | Seed 71001 had 8, and stopped in its setup. It would have had no removal across a split either | |

One record was judged both ways: `faults`, seed 71002, with 16 phones, two home servers, 100 s of load and six kinds of fault left out. It had two demotions, two kicks from the closed room, two revocations and a ban from the venue, and ended with nine folded messages.

| Broken cases | The old judge | The new one |
| --- | --- | --- |
| A demotion drops nothing | 1 of 11 | 0 of 9 |
| A closed-room kick drops nothing | 2 of 12 | 0 of 8 |
| A revocation drops nothing | not asked | 0 of 16 |
| What a server had is not folded | not asked | 0 of 28 |
| Reads as amended | 2 of 1,058 | 0 |
| Times are the sender's | 58 of 1,058 | 0 |
| Same state | 6 of 102 | 6 of 102 |

The last is Harbor's fault. In the closed room, six nodes called someone who was banned from the venue "Banned person", and the others still gave her name.
The new judge caught 104 forgeries, missed none, and had no case for 10 older ones.

That run had no room's ban, restored deletion, misdated talk, restored home server or overload refusal, and `rough`, `wide` and `terms` were not run. Those changes have met at most made-up lines.
Of 1,214 samples of waits for a core, 284 showed a node's thread waiting for 200 ms or more, and yet no send was refused for overload. So on full cores that excuse is often at hand, and only a quiet machine can show a start that is slow by itself.

## The audit of the newer features

[The verdicts](../audit/verdicts.md) have the runs.

**A phone that lacks a room.** One option was to stop reading rooms that a phone's user is not in. That would have hidden the one true fault in seed 7304: an empty history that was called whole. So the audit still reads every room on every node, and the node must either be right or say that it may not be.

**The five lost checks** went into `rough`, so that the workload of `faults` stays as it was. None found a fault in seed 8103, their one run so far.

| Check | Cases | Unlike the old one |
| --- | --- | --- |
| A reading is in the next sync, and the next plain sync | 108 and 62 | It makes a reading of its own every two seconds |
| A mark stays until the message has left | 1,170 | It asks the host as soon as a message is shown unmarked |
| `RLIMIT_FSIZE` of 0 | one node | |
| All agree with the home server gone | one meeting of 15 nodes | The halls walk together, as no radio joins them |
| Guests sign in by password throughout | five guests | |

**Attacks on the new powers** found nothing in 61 checks. The controls mattered more than the attacks. At first the check decrypted frames from the wrong byte, so its "unsealed" frames were noise, and "unsealed frames are refused" passed for no reason. Only the control that a badge opens the frames showed that.
Reading the code gave one thing that SECURITY.md did not say: a report's invitations are in the clear, so an organiser who is left out can tell that it is about her.

**A wrong guess.** Three of four runs stopped when a node closed a join's connection with no answer. That looked like a race in the HTTP server, and its code was read for one in vain. Printing the request's path gave the cause at once.
Runs that start together have the same process numbers in their namespaces, and share `/tmp/hsperfdata_root`. The JVM warned of that on standard output, the rig took the warning for part of a room's id, and the request was no HTTP. `harbor venue` now runs without those counters.

**The stalled window** ([N122](bugs/n122-window-stalls-after-a-lost-disk.md)) was left failing. The model of a stock client reads a room back to its start before it syncs again, which a real one does not, so changing the model would have given a pass. But the wait for earlier talk is real.
Three rooms' gaps closed 66, 66 and 67 s after they had opened, which points to a timer of a minute, and not to the load. No confirmed message was lost in that run.

## The hall and the poster

Two parts were added for the 27 promises that came after the list was frozen. No earlier check was changed. With one run of `wide`, they found three bugs, and each now has a test that fails without its fix.

| Bug | Found by | Cause |
| --- | --- | --- |
| One attendee could send over 1,200 invitations at once | Reading `CreationApi`, and then `hall`: 80 of 80 passed | A new room's invitations were not counted ([the fix](spam-brake.md)) |
| A phone that showed an urgent announcement while it was cut off, and then restarted, was never counted | `hall`, seed 12002 | Only a showing set the alarm that tells a server. The old test showed it again after each restart, which the app does not |
| A deleted text stayed on one phone's disk | `wide`, seed 12003: 1 of 1,514 | It was erased, came back when a revocation withdrew the deletion, and a server then restored the deletion. `Eraser` had a rule for this, but looked only at newly stored events, and a stub that gets its text back is not one. A text that is already in this state stays |

**The audit's own faults.** Two runs of `poster` were given up, since the rig copied the lots, and then the restored data, without a sync and cut the power. Harbor rightly called both damaged.
In `hall`, new gateways never became level after a story had emptied the home server. It was waiting its 15 minutes for a gateway that an earlier story had dismissed, as it should. That story now comes last.
