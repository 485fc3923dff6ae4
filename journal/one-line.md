# One line for the whole venue, and talk before any backlog

**The problem.** Three misses had one cause, that a stream sent whatever it was given in the order given.

| At `7a7a5428`, on real processes | |
| --- | --- |
| Gateways on one line, at 50 messages a second | 105 kbit/s for each gateway. Four on 250 kbit/s had a p99 of 7 s and growing, and announcements waited as long |
| The line returns with 180,000 events behind | Talk from home had a p99 of 117 s, which is until the end of the copy. Four gateways took four copies, 144 MB |
| An empty gateway, and two million events | It refused every send for 256 s |

**The floor.** A message is about 190 bytes, so 25 a second each way are 38 kbit/s. A frame costs 130 bytes more with TLS, IP and its acknowledgement. A message can be shown only after its author's chain and its reply's target, so after an outage its floor is that past, and not the backlog.

[The page](../docs/line.md) has the rules.

## One copy

| Option | Verdict |
| --- | --- |
| Leave it to `NoveltyRate`, which names an event in place of pushing it if such events were seldom news | That was the old way. All copies leave at once, so most are news: ten gateways took 5.6 copies in the simulator |
| Only one gateway keeps a stream | It costs nothing for each further gateway. But the others would be offline to the monitor, to the poll for cuts, and to a home server that waits for every gateway's log after a loss |
| The home server chooses, from each gateway's list of neighbours | A local network gives a peer up after 25 s, so a split hall would be deaf for that long |
| Stand by only once the line is seen to be full | Ten copies fill 100 kbit/s for seconds before anyone knows, and again at each trial of whether it still is |
| **The carrier beats on the local network, and the other streams stand by** | Chosen. Without beats all carry, as before |

**The logs then cost most.** Each stream names every event that it has not carried, at 8 bytes: by arithmetic 32 kbit/s each way for ten gateways. Digests by clock would be smaller, but one slow clock spoils every range. An arrival number is a sum, so a page can skip, and name only the stretch in which two logs' orders differ. Ten gateways' logs take 8 kbit/s that way. That still grows with the gateways, to about 30 kbit/s for 40, which was not run.

## New talk

| Option | Verdict |
| --- | --- |
| Copy the backlog from its newest end | Nothing can be placed until the oldest has come |
| Windows at servers, as phones have | The only way for a message not to wait for its own past. But both ends of a split lack the other's talk, a window resets every open page, and receipts, releases and restorings all assume that a server has no gap |
| Push each message's past with it, by the log's mark | It saves a round trip, and works only on the stream. The gateways behind the carrier lack the same |
| Ask for each need by itself | A round trip for every message of a chain |
| Fetch a room's backlog first if it has new talk | A message's past is never more than that, and mostly far less |
| **Ask for a need with its past, back to where the asker's chain ends** | Chosen, on every hop between servers. A new gateway uses the same for its guests' rooms |

## What each part gains

These are simulated (`OneLineTest`, and its story at other rates), with one run each, on a line with a round trip of 600 ms.

| Part | Without | With |
| --- | --- | --- |
| Standing by: events that cross in 16 s, for 800 said at ten gateways | 4,481 | Under 850 |
| A window for talk, and announcements ahead of it: the worst announcement, at 150 a second on 100 kbit/s with four gateways. The old figure also has their copies | 95 s | Under 3 s |
| Asking for the past: new talk's p99 after an outage, on 400 kbit/s. The old figure also has three gateways' copies, and is of talk that had not all come | Over 7.6 s | Under 4 s |
| Deflating people's marks, and gathering them for a second: 396 kB of synthetic writes | | 32 kB on the line |

Ten gateways at 50 a second took 70 kbit/s each way, with a p99 of 0.44 s on 256 kbit/s and of 0.8 s on 100. After the carrier's death the worst message took 3.6 s, and after the loss of its line 8.3 s.

## On real processes

`bench line` at `85f4c232` on a quiet machine, with seeds 401 to 403, lost nothing and **missed two limits**. The simulator showed neither. [Both were traced later](the-line-on-real-processes.md).

| Stage | p99 | Limit |
| --- | --- | --- |
| 256 kbit/s, talk from home to the gateways | 3.9, 4.9 and 4.2 s | 3 s, missed |
| The same, from the gateways to home | 0.7 s | 3 s |
| The carrier dies | 3.8 to 4.4 s | 6 s |
| 100 kbit/s, announcements | 6.0, 5.1 and 2.4 s | 3 s, missed twice |

Two guesses are worth testing first. When talk sets in, the home server pushes to all ten streams until they have told it to stand by, which takes a round trip more than the other direction does. And when the line shrinks, the window that suited 256 kbit/s is already on the line, in front of any announcement.

The machine had two to four times as many busy threads as cores during the following, and each is one run.

| Run | Result |
| --- | --- |
| `bench line`, the least disturbed run, before the mend of the first wrong turn below | 64 kbit/s up and 72 down. A median of 0.7 s and a p99 of 4.2 s, which misses the limit of 3. With the carrier killed, 3.9 s. On 100 kbit/s announcements took 1.7 s. Nothing was lost |
| The same after it, while talk within the home server itself had a p99 of 2 s | 139 and 148 kbit/s, and a p99 of 12 s. Most likely the starved carrier's beats came late, and others carried too. Nothing was lost |
| Four gateways 180,000 events behind, on 20 Mbit/s, with 0.4 of a core each | Talk from home had a p99 of 2.6 s, and to home 4.3 s. One copy crossed: 29 MB for the first 131,000 events |
| `bench line --backlog 3000`, with two gateways on 2 Mbit/s and 50 ms | In the 15 s after the line's return, a p99 of 4.0 s from home and 2.8 s to home, which miss the limit of 2. The medians were about 0.1 s. The time to get the stream back is included. Nothing was lost |
| An empty gateway and two million events, with half a core | No send was refused there. The p99 was 7 s in the first 20 s, and 1.9 s after |

## Wrong turns

- **Beats only under steady talk, from half an event a second.** Talk that set in after a silence then crossed ten times for over a second, which fills 256 kbit/s for nearly three. Beats now begin with the third event, and last a minute.
- **A better round trip took over at once.** A stream that stands by measures seldom, so on a full line it always seemed better than the carrier, and they took turns, each naming 12 s of talk. Announcements took 38 s. A challenge now takes 20 s.
- **The stream's pacer stayed beside the windows.** It took the queue that a window allows for congestion, and slowed pings and announcements with the rest: the carrier measured 7.5 s where the others measured 1.3. Without it the worst announcement fell from 8.5 s to 2.4, in the same run in which logs began to wait for a full line.
- **`NoveltyRate` stayed on the carrier's stream.** It had learnt in a quiet hour that pushes were no news, and only named an announcement, which then took 5.7 s.
- **A skipping page that failed was read in full at once.** On a full line they all fail, and the ids took a third of it.

## What is left

- Someone who said much during an outage waits for her own past, and for the past of what she answered. In a busy room that can be much of the room. With every talker of a 200 s outage still talking, the first five seconds on 2 Mbit/s had a p99 of 6 s in the simulator.
- A stolen gateway can win the election and carry nothing. Each other gateway then carries for itself within about 20 s, or 80 s if the liar says that it is behind. One that also trickles old events is not found out.
- Deflating people's marks together lets the length of a batch say something of them, to whoever both writes marks and watches the line.
