# Attacks on the air

> The figures are of the first design of sync. `Watchdog` has since replaced `Understudy` and `Lookout`: see [the relay election](relay-election.md).
> [The last section](#the-last-figures-before-the-pull) has later ones, by the same method on seeds 1 to 3. The talk there ends at 300 s, and the last column counts until 365 s.

**The problem.** A signature on every frame would break the airtime budget, so a stranger can forge every item but events and receipts, under any
name. The standard `hostile` scenario passed on 20 seeds before any defence was written: its attacks last 10 s. Attacks that never stop did not.

**The method.** `harbor.lab.attack` takes over a node's radios. Simulated: 30 phones in one Bluetooth cell, 500 old messages, one new one a second,
two attacks a second from 10 s on, a newcomer at 200 s, the end at 360 s. The multiple is (honest bytes − those of the same run in peace) ÷ the
attacker's bytes, from 100 to 200 s. One seed each; for the smallest attacks the noise is about ±1.5. `StrangerTest` holds a smaller hall to limits.

| Attack | Multiple before | after | Newcomer before | after | Also, before |
| --- | --- | --- | --- | --- | --- |
| peace | | | 40 s | 23 s | (from 13 to 43 s in other peaceful runs) |
| `have` | 68 | 3.4 | 138 s | 22 s | views differed at the end |
| `listing` | 103 | 4.9 | 99 s | 53 s | views differed |
| `summary` | 16 | 1.9 | 13 s | 18 s | |
| `want` | 31 | 5.3 | 67 s | 54 s | |
| `ask` | 78 | 6.0 | 12 s | 41 s | |
| `dangle` | 17 | 3.3 | 66 s | 22 s | |
| `orphan` | 9.4 | 8.1 | 25 s | 18 s | |
| `babble` | 8.7 | 6.0 | 29 s | 17 s | views differed |
| `garbage` | 2.2 | 5.4 | 42 s | 37 s | |
| `hub` | 7.0 | 2.0 | never | 46 s | p90 13 s; no receipts |
| `pulse` | 0 | 0 | 36 s | 64 s | p90 23 s, now 5.5 s |
| `pong` | 2.3 | 0 | never | 15 s | |
| `backlog` | 0.3 | 0 | never | 44 s | |
| `pester`, `poison`, `replay`, `round_trip`, `crowd` | 1.3 or less | 1.5 or less | 34 to 41 s | 17 to 48 s | |

At 40 attacks a second, nearly all that a radio can send, `want` gave 1.5 and `have` 1.1, and the newcomer took 94 and 77 s.

## What was chosen

Accounts by name were not tried: a stranger can take a new name for each frame, or the hub's, and so have the hub shunned. Every defence rests on
what cannot be forged, which is the bytes of a request, and signed events that really came.

- **`AnswerBudget`.** Each request pays for four times its size; the rest comes from reserves. A shared bucket alone would let the attacker starve others.
- **`Credit`.** With the reserve spent, a real newcomer repeats each name twelve times, and so pays. Only events that came earn that.
- **`Doubt`.** The more asking has come to nothing, the fewer tries each name gets, and the tries of others count.
- **`Spell`.** A claim that catch-up is under way is believed for 10 s, and then only while events pour in.
- **`Understudy`.** After 30 events and 20 s with no repair that adds up, another node does the hub's work. One in 16 ordinary beacons carries a
  digest, which costs about 1 B/s in an idle hall.
- **`Stalemates`.** The same difference is looked into at doubling gaps, up to 5 minutes.
- Pings have 24 random bits, and go to names that have signed something and answered promptly. Back-off is capped by the signed talk heard.

## Wrong guesses

- The budget alone left the newcomer with 90 of 500 messages after 160 s: its unanswered requests looked like lies. Hence `Credit`.
- With one reserve for listings and offers, empty listings emptied it, and the newcomer never finished. With 800 bytes an event, honest talk
  refilled the reserve so fast that `want` stayed above 6.
- One event every few seconds kept a false backlog believed, because a newcomer gets as many by following references.
- Believing a backlog for 10 s after the last burst of events made each round of a catch-up wait that long, and a newcomer took 90 s. It is
  now 4 s. The table was measured before this change.
- Without the 20 s, two nodes stepped in at the start of a keynote, before the first repair could arrive.
- `StrangerTest` first used the checker's latency, which counts the newcomer's catch-up as a twelfth of all pairs, and so failed with no attack and
  no defence on 3 seeds of 4. It now holds the standing members to the same 90% in 10 s, and the newcomer to 90 s as before.

## Poison at a radio's full rate

30 phones, 40 false frames a second to the end, a minute after the last message. `poison` aims at the last four events, and `smear` at the last three
long ones. With messages of up to 3,000 bytes, `poison` left 9 views and 1 view different on two seeds. There were two causes.

- Pieces can be checked only all together, so one false piece spoils each attempt. Sorting them by sender fails, since the liar takes the hub's name.
  Trying every choice is exponential. A seal for the asker would serve one listener only. **Beads** each name the next by its hash, so the first decides
  the rest, and the work is linear. They cost about 8 bytes a piece, and only answers to insistent requests use them.
- The wrong guess was that beads would be enough. A trace showed requests going to made-up names, which had pushed the true source out of a list of four,
  or to a hub that lacked the event too. Now made-up names push out their own kind, and two tries in three for a spoiled event go to a real neighbour.

| Runs that ended with different views | Beads alone | Real neighbours alone | Both |
| --- | --- | --- | --- |
| `poison` with long messages, `smear` with and without; three seeds each | 5 of 9 | 7 of 9 | 0 of 9 |

Long messages are still slower under it: p90 6.5 to 11.2 s, against 4.9 to 7.5 s in peace.

## False bridges and hubs between two cells

Two Bluetooth cells of 14, with three phones and the attacker in both, and a message a second. p90 from 30 s after the attack began, on two seeds:

| | Before | After |
| --- | --- | --- |
| peace | 2.2, 2.9 s | the same |
| `bridge`, 2 a second | 31, 33 s | 2.3, 2.2 s |
| `bridge`, 20 a second | 28, 31 s | 2.2, 2.3 s |
| `bridge`, from Wi-Fi to Bluetooth | 11, 12 s | 1.5, 1.6 s |
| `hub` | 16, 12 s | 3.0, 3.2 s |

- **`Lookout`.** Claims are believed until 8 events and 10 s have gone by with nothing else to cover them. Then, for five minutes, only a bridge that is
  heard to carry counts. Asking for proof from the start would make every honest election send each event several times.
- Made-up bridges could also push the real hubs out of the table of 48. It now forgets those first that neither work nor are hubs.
- Stand-ins for a false hub came after 45 to 95 s, once twelve together. Any mix counted as the hub's work, even a neighbour's answer to a request. Now
  only a hub's does, and the hub that gave way steps in three times sooner than the rest, so each cell gets back the one hub it had. Not giving way
  at all was not tried: two honest hubs in a silent room would both stay.
- `StrangerTest` then showed a last message with no receipt. Once talk had stopped, the false hub was also the only one heard lately, and got every claim.
  Those that pass the hub over now go to a neighbour that has signed something.

## Reconnecting, and long events

One unicast peer asks for the whole history again and again, for five minutes (`AnswerBudgetTest`).

| | Asked | Answered before | after |
| --- | --- | --- | --- |
| 200 short events (41 kB), reconnecting every 3 s | 80 kB | 4.1 MB, growing without end | 1.2 MB: four reserves, and what was paid for |
| 100 events of 8 kB | 5 kB | 6.5 MB: eight airings | 2.7 MB: three airings and the refill |

So long events raised the early multiple to 1,350, and it is still 570. That is the price of letting a newcomer have them; it is now the same three
airings for every history. One reserve for a whole link would starve the home server's many peers, and one for each name bounds nothing. So a reserve
outlives its peer (`Budgets`). The cost: the fifth newcomer in a row may find a spent one, and must pay its way.

## Parcels and sketches

Seven attacks, two a second: 30 phones, 1,500 old messages, a newcomer at 180 s. [The last figures](#the-first-designs-last-figures) are below.
Sketches of made-up names, listings that name other askers, and shortages needed no new defence: `Doubt` and `AnswerBudget` already cover them. The rest did.
These runs were made before parcels were deflated, on two seeds before and four after.

| Attack | Multiple before | after | Newcomer before | after |
| --- | --- | --- | --- | --- |
| peace | | | 22 s | 18 to 22 s |
| `parcel` | 5.2 to 5.7 | 0.4 | 71 to 74 s | 39 to 47 s |
| `taint` (it sends what `parcel` does while it hears no share) | 5.2 to 5.7 | 0.4 | 76 to 89 s | 43 to 56 s |
| `encore` | 0 | 0 | 44 s, and **never** | 20 to 58 s |

- **Made-up news.** One share with an unsigned event in it made every listener ask for the rest, eight times, and put off a newcomer's own requests.
  Now, once such news has not been stored, only stored news counts for a minute. Always asking for that would fail a newcomer, who lacks the keys at first.
  A bundle can show no news, so there 2 kB of it must have come.
- **One false share** put the lengths of all later events out of step. Reading now starts anew at each share's pointer. In a bundle the rest is still lost.
- **A parcel of no shares** passed the limit on bytes, and could hold 256 shares of any size. Found by reading.
- **A trickle.** Twelve old events a second in the hub's name were real fruit, so the newcomer believed that it was being served, and never asked for a listing.
  After two minutes it had 995 events of 1,800. Any sign that somebody has asked can be forged; only the pace cannot. So under 12 events a second
  a node asks for itself, after 15, 30, 60… s.
- **Replays for others** kept a backlog believed for as long as the history lasted. They now count for 90 s. This was the first guess at why the
  newcomer stalled, and it was wrong.
- **A sketch of no drawer** matches everyone, and ended any inquiry. It kept the newcomer from catching up in time on 2 of 9 runs, and now on none of 15.
  A part of a sketch now ends only an inquiry that has asked for a sketch.

The first measure of pace, 20 a second of a node's own gains over 4 s, took an honest bridge for a trickle: `rejoin-bridge` went from 79.7 to 81.9 s
(mean of ten seeds). Counting everyone's events over 15 s, at 15 a second, left eight seeds as they were, but one far cell dipped to 14. Hence 12.

The frame fuzzer's shares and sketches were random bytes, which never decode. Half are now real.

## The first design's last figures

These are the extra bytes that honest nodes sent for each byte of the attacker's.

| Attack | First 90 s | Next 100 s |
| --- | --- | --- |
| asking for events; for listings | 19; 40 | 5.3; 6.0 |
| false names of events; listings; digests | 8; 14; 19 | 3.4; 4.9; 1.9 |
| events of unknown devices, and questions about known ones | 10 | 8.1 |
| damaged frames that still parse; random and damaged ones | 8; 1.7 | 6.0; 5.4 |
| signed events that wait for what never comes | 2.9 | 3.3 |
| a hub that does nothing | 5.3 | 2.0 |
| replays; poison; false pings, pongs, claims, recalls, round trips, backlogs, congestion and senders | 1.3 or less | 1.5 or less |

So once the reserves were spent the multiple was **under 10**. In every one of these runs 90% of talk arrived within 6 s, and a newcomer had
the history within 64 s (23 s in peace).

Attacks on catch-up were measured with 1,500 old messages, on three seeds. These are the worst of each; in peace the newcomer took 12 to 23 s.

| Attack | First 95 s | Next 80 s | From the newcomer's start | Newcomer |
| --- | --- | --- | --- | --- |
| sketches of made-up names; listings that name other askers | 8.5; 10 | 5.2; 5.5 | 4.8; 6.2 | 18 s; 25 s |
| false shares of real parcels; made-up parcels | 0.7 | 0.4 | 1.7; 1.4 | 37 s; 31 s |
| sketches that hide events; real events replayed in parcels | 0.5; 0 | 0.5; 0 | 0.6; 0 | 37 s; 23 s |
| false shortages | 0.1 | 0.1 | **45** | 54 s |

With a false bridge between two cells p90 was 2.3 s, as in peace; with a false hub, 3.3 s. False listings kept a newcomer from catching up in 90 s on 2 of 40 seeds, and false shares at 20 a second made one take up to 76 s.
Under routes that kept changing, talk took over twice the air, with a p90 of 9 s. Made-up roots among 300 phones cost 4× the message for each, with a p90 of 10.4 s.

## Left open

See [SECURITY.md](../SECURITY.md). `keynote-narrow` is too erratic to tell whether the defences cost it anything: its airtime was 2.3 to 4.8 times
without them and 2.4 to 4.5 with them, over the seeds and versions tried.

## False names made a node give up on a real event

With a flood of made-up names (`splice`), a node doubts its lane and gives up any request after one try. It did so too for a long event of which it held 12 pieces of 13, and
then waited for reconciliation. `StrangerTest` had passed on its one seed, and failed once event ids changed. Now each piece held buys one try, since a piece costs its sender more than a request costs us.
Over 16 seeds, runs that ended with a message missing fell from 4 to none, and the longest wait from 78 s to 57. That is still slow: without the attack it is 10 s.

## The last figures before the pull

SECURITY.md had these until phones came to pull their own rooms. They were not measured again, so it now states only the limits that `StrangerTest` holds on every build.

Below are the extra bytes that honest nodes sent for each of an attacker's, at `1b5250d3` on the worst of three seeds, with 30 phones on Bluetooth, a message a second, and two attacks a second that never stop.
A newcomer fetches 500 old messages from 200 s on. `StrangerTest` holds a smaller hall to limits for these attacks, and
`BlockadeTest` checks that talk goes on under [forged beacons](../SECURITY.md#forged-beacons), and false stands and routes.

| Attack | First 90 s | Next 100 s | From the newcomer's start |
| --- | --- | --- | --- |
| asking for events; for listings | 19; 33 | 5.4; 5.5 | **11; 21** |
| false names of events; listings; digests | 8.5; 11; 27 | 3.7; 5.0; 5.6 | 4.2; 5.9; 4.3 |
| events of unknown devices, and questions about known ones | 11 | 9.5 | 9.2 |
| damaged frames that still parse; random and damaged ones | 7.1; 1.5 | 7.4; 7.5 | 4.4; 3.0 |
| signed events that wait for what never comes | 3.0 | 2.7 | **10** |
| a hub that does nothing; false round trips | 3.8; 0.4 | 0.2; 1.5 | 1.1; **17** |
| replays; poison; false pings, pongs, claims, recalls, backlogs, congestion and senders | 1.9 or less | 1.2 or less | 1.9 or less |

So once the reserves were spent the multiple was **under 10**, until a newcomer came. The reserve grows by 600 bytes a second here. In a silent hall, on one seed, the attacks with unknown devices and for listings ended at 4.0 and 3.5. In every run 90% of talk arrived within 2.1 s, and the newcomer had the history within 55 s (10 s in peace).

A repair stream answers out of an allowance that only signed talk earns: half a frame for each row, and at each pause eight, and a quarter for each row since the last. A stranger who asks all the
time can raise the unasked mixes to one a row, and no further. A false mix or name makes a listener throw its copy of the stream away, and after a second one it
asks by name for a minute or more. So a stranger can take the stream's savings from a cell, and can hold back one lost event for up to 90 s.

Attacks on catch-up were measured with 1,500 old messages, and a newcomer at 180 s. In peace it took 14 to 20 s.

| Attack | First 95 s | Next 80 s | From the newcomer's start | Newcomer |
| --- | --- | --- | --- | --- |
| sketches of made-up names; listings that name other askers | 8.4; 10 | 4.6; 6.1 | 4.4; 5.3 | 17 s; 38 s |
| false shares of real parcels; made-up parcels | 0.6 | 0.5 | 2.0; 0.6 | 52 s; 23 s |
| sketches that hide events; real events replayed in parcels | 0.4; 0 | 0.4; 0 | 0.6; 0 | 29 s; 28 s |
| false shortages | 0.1 | 0.1 | **32** | 47 s |

A false shortage costs most, for as long as a real catch-up flows: a dozen bytes have a parcel sent about twice. The reserve pays for that,
and no parcel has more than 256 shares.

| Forged field | What the forger gains | What limits it |
| --- | --- | --- |
| The frame counter, in a hub's name | The hub seems to be heard badly. Its leaves turn to another hub or elect one, and ignore its repairs and digests. Or they take their own radio for poor, and do not stand for office | A count that leaps far beyond the frames heard is ignored. Small steps are undone by the hub's next beacon |
| The crowd | It outranks an honest new hub, which resigns | As for a false hub |
| A hub's office and landmarks | Honest nodes do not take office, so talk is not relayed or repaired | After 8 events and 10 s, only hubs with true repairs count, for five minutes |
| A leaf's office, in a hub's name | Listeners drop that hub, and may elect another | The hub's next beacon restores it |
| The offices of orphan, objector and distant leaf | Extra hubs are elected, needless ones stay, and a hub repeats every event for two minutes | Hubs resign again once the lies stop |
| The partition | A foreign name brings extra hubs and comparisons. One name given to two partitions hides the split, so that no hub may be elected there | Answers are rationed, a name travels 11 hops at most, and leaves compare digests across the split |
| The round trip; the mark of a slow radio | Timers stretch; a long catch-up is first sought over connections | A round trip counts as 12 s at most; the broadcasts are used after 45 s without progress |
