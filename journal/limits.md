# Limits on one badge

**The problem.** Every node stored and relayed whatever a badge signed, first come first served. With no limit on rate, a flood of
300 messages a second for 40 s that reached a hall through a gateway made honest talk on the same path wait **277 s** (p90). With
no limit on size, a node kept every fork, room, enrolment and never-placeable event that it was offered.

A limit is easy on one node. The hard part is that a flooder can give each node different events, so each stops at a different
set, and they must still show the same and stop comparing. The rules are in [the protocol, 3.1](../docs/protocol.md#31-allowances).

## Options

Only the last was built. The others fell to the argument given, so they have no numbers.

| Option | Why not |
| --- | --- |
| A cap on `sequence`, or a running total in each event | Forks, rooms and devices each start the count again. Caps on all four multiply to no bound at all, and a total costs bytes in every message |
| A fork is the proof | A restored phone forks by accident, and must lose nothing |
| Keep the first so many, by order or by id | The flooder signs earlier ones. That needs eviction, and the traffic never ends |
| Each node keeps its own quota, and verdicts stay as they are | Nodes show different histories |
| Remember refused ids in the digests | Unbounded, and nodes list what they cannot serve |
| **Over the allowance, nothing counts but what others need** | Chosen: it does not matter which events a node stopped at. No byte of any event or frame changes, and nothing is ever deleted |

At that time state events that others needed stayed accepted, since every grant is a need of what uses it: a guest keeps her invitation and a room
outlives its founder's flood. An overdraft is judged as a revocation, so the resolver gained one line.

For fairness, dropping what is over the rate would only have reconciliation fetch it again. It is demoted to catch-up instead.

## The sizes

An honest share is 5.3 MiB: about 12,000 ordinary messages, where the mean attendee has 67 events in three days; or about 330 power events.
Staff have 8 times that. `AllowanceTest` signs the home server's receipts for three days twice over within it. The first guess was
2 MiB of an allowance of 8, and the busiest talker in `./harbor bench rooms` ran out.

What one attendee's badge got into a SQLite store before it was overdrawn (a busy desktop, signatures not checked):

| It sends | Events | On the wire, MiB | In the file, MiB | CPU, s |
| --- | --- | --- | --- | --- |
| a chain of 42-byte messages | 37,292 | 5.3 | 13.8 | 2.1 |
| empty forks | 41,302 | 4.1 | 13.6 | 2.0 |
| events that wait for ever | 40,898 | 4.3 | 18.4 | 2.3 |
| 2,000-byte messages, one to a page | 6,956 | 14.0 | **28.0** | 0.4 |
| bans that wait for 512 tips each | 247 | 2.4 | 13.4 | 1.1 |
| bans that each force a resolution, in an empty room | 997 | 0.1 | 0.4 | 1.1 |
| rooms | 996 | 0.1 | 0.4 | 0.0 |
| enrolments | 503 | 0.1 | 0.3 | 0.4 |

Memory follows the number of events, and was not measured. Weights are not stored: a start adds them up, which takes 0.27 s for
200,000 events, and so does recovering from a failed write. Finding what is needed of an overdrawn badge first took 7.8 s on such a
store, a stall that any badge could have caused. Ruling events out by their hints made it 1.1 s, at each start and each new overdraft.

## What each part buys

`FloodTest`, with one part taken out at a time. Each removal fails it. The figures in this section date from the allowance of 8 MiB.

| Without | | With |
| --- | --- | --- |
| the rate | honest p90 through the gateway 277 s | 2.7 s |
| the allowance | 1.04 MB stored: all that was offered | 0.16 MB |
| leaving the flood out of comparisons | 9.8 MB of air in 20 idle minutes, among three nodes | 5.8 kB |
| the marker | a node that saw little of the flood shows it for ever; 125 kB of air | it agrees |

After a flood past the limit (600 a second for 40 s) a Bluetooth hall of eight had the proof 6 minutes later, and then sent 1 kB a minute.

`OverdraftTest` shrinks the allowance under generated histories. A node that refuses events, in any order and with restarts, must
show what the reference model shows with all of them.

Ten scenarios without attacks gave the same figures before and after, on two seeds. Inside one cell demotion buys little, since the
flooder has its own radio. In `hostile` with the flood raised from 200 to 5,000, honest p90 was 2.3 to 2.8 s before and 2.1 to 2.6 s
after (four seeds). The flood's own last message was shown later: at 454 to 572 s, not 381 to 472 s, so after the scenario's usual end.

## Two badges

At first an overdrawn badge's events were kept if another's event needed them, so a second badge could cite a flood of any size. Now they are void, and nobody fetches them.
[Bounded cost](bounded-cost.md) has that decision, and the weights that replaced the ones on this page.

## What remains

- **The proof is as large as the allowance.** Every node, newcomers too, fetches 0.1 to 16 MiB for each overdrawn badge, and honest
  catch-up shares that queue.
- **Forged hints.** A colliding event costs some 2³² signatures. It can delay an honest event by 10 minutes at a time.
- **Staff are trusted with more:** a stolen organiser's badge can take 128 MiB.
- **The node's loop takes frames as they come.** The flood's cost is bounded in total, and afterwards its events are refused unchecked, but
  until then nothing puts honest frames first. Not measured in real time.
- **The rate is each node's own**, and counts only live arrivals.
