# A venue of 30,000 on rented machines

## The questions

1. **Does a whole venue keep its promises when real machines fail at its peak?** 30,000 browsers, three home servers, 40 gateways and a hall of phones are over 340 JVMs, and the phones alone need a core for every four in a rush. Our 32 cores have held three home servers with 10,000 readers and no gateway. They cannot cut a disk's power either.
2. **What do the servers' benchmarks give at their full size?** A server on eight cores and its crowd take 24 to 32 cores that do nothing else. One rented machine answers that.
3. **Does that still hold with the gateways in a double star,** which is what `venue make` sets up, **and were the messages that three phones' readers lacked in the first run in those phones' gaps?** That takes the same venue again.
4. **Does it hold on the final code, and with other traffic?** Sync changed after the second run.

## How to drive it

| Option | Why, or why not |
| --- | --- |
| `lab share`, with browsers added | It emulates the air, and its labs talk to each other, so a real cut also cuts the lab. It has one home server |
| `bench clients`, given addresses | One process has 20,000 sockets, and a phone serves only its own machine. Its ledger of messages is in that process |
| Several of those, with a leader that hands out the stages | The leader's links must outlast every fault, and each reader must be told of each message |
| **Every share works out the whole timetable from the seed** | Chosen, as [`bench venue`](../docs/load-test.md). A reader knows each text and its due time with no link at all. It reuses the clients and checks of `bench clients`, and starts and breaks nothing itself |

Only the last was built. Its price is that a wait between two machines includes the difference of their clocks. The quickest that we saw was -27 ms.

## The venue

These were 59 rented virtual machines, with 208 cores. Their network is tunnelled, at the cost of their own processors, and those differ by up to a factor of 2. It loses next to nothing, has no limit on its rate, and takes packets of 60,000 bytes. We added a round trip of 20 ms between the venue and the home servers.

| | Machines | Cores each | |
| --- | --- | --- | --- |
| Home servers | 3 | 8 | 15,000 browsers, which are outside the venue and reach no gateway |
| Gateways | 40 | 2 | 15,000 browsers, which reach no home server. Each has a heap of 1 GiB |
| Phones | 10 | 8 | 300 processes of `harbor phone`, which reach two of the gateways by UDP. The 30 on one machine also hear each other's multicast. There is no Bluetooth |
| The browsers' shares | 6 | 4 | They speak as the app does, over TLS, but are not browsers |

Every store starts empty, and all sign in at once. Then 6,000 of them send 50 messages a second to 1,000 uneven rooms, for 450 s. The phones are all in the keynote. In its stage 5,000 browsers join it in 20 s, and 3,000 more do during each fault.

- **Power cut.** A home server falls silent and loses its unsynced writes. It starts again 28 s later.
- **Gateway destroyed.** One of the phones' two, with its disk and 375 browsers.
- **Internet cut.** For 58 s.
- **All three** within 2 s: another home server, the first hub of the gateways, and the internet for 29 s.

## The first run failed its check

It was built before the Summit's mends of `6d8d9493`. All 341 surviving nodes had one history, with all 22,631 messages, and every browser got everything. But **readers on phones lacked 560 deliveries**, on at least three phones of two machines.

We think that those phones had fallen so far behind that they opened a gap: three readings were answered `CATCHING_UP`. No sync carries what fills a gap. The app reads the room again when it is told that the gap has closed, and our reader did not. It now does, and counts the gaps.
The check, the plan and the seed stayed the same. The second run had six gaps and lacked nothing, which fits, but the first recorded too little to prove it. A share now also waits up to a minute more for what it knows to be missing. What comes late counts in the waits.

We had also given each gateway all the others as `--peer`, which makes a full mesh, and not the double star that a badge's list does. An ordinary gateway was about 45% busy in the mesh, and 25% in the star.
And since all started at once, the gateways took whichever home server was up: 3, 25 and 12 of them. They stay until they next dial.

Each cell is the p99 of talk in seconds, with the worst in brackets. A column names where the sender and the reader were.

| Stage | Home to home | Gateway to gateway | Home to gateway | Gateway to phone | Phone to gateway |
| --- | --- | --- | --- | --- | --- |
| Warm-up | 0.13 (0.23) | 0.29 (0.73) | 0.16 (0.46) | 0.53 (11) | 0.11 (0.20) |
| Calm | 0.09 (0.15) | 0.54 (0.71) | 0.15 (0.38) | 0.53 (0.65) | 0.15 (0.16) |
| Keynote | 0.10 (0.13) | 0.82 (1.3) | 0.28 (0.72) | 23 (108) | 0.62 (0.64) |
| Before the power cut | 0.06 (0.09) | 0.16 (0.37) | 0.10 (0.21) | 3.3 (52) | 0.09 (0.11) |
| Power cut | 1.3 (2.5) | 0.72 (1.0) | 1.0 (2.5) | 1.1 (4.4) | 0.20 (0.24) |
| The server returns | 0.29 (1.2) | 0.15 (0.29) | 0.27 (1.2) | 0.43 (0.89) | 0.12 (0.14) |
| After the power cut | 0.21 (0.30) | 0.15 (0.27) | 0.22 (0.35) | 0.22 (0.38) | 0.07 (0.07) |
| Gateway destroyed | 0.17 (0.35) | 0.64 (2.9) | 0.29 (2.4) | 123 (238) | 1.7 (1.7) |
| After the gateway | 0.06 (0.29) | 0.24 (0.48) | 0.15 (0.32) | 21 (112) | 0.08 (0.19) |
| Internet cut | 0.10 (0.33) | 0.19 (0.75) | 59 (62) | 4.8 (135) | 0.23 (0.30) |
| The internet returns | 0.84 (1.6) | 1.1 (1.9) | 1.1 (4.5) | 99 (111) | 0.44 (0.61) |
| After the internet | 0.07 (0.10) | 0.16 (0.79) | 0.10 (0.25) | 73 (80) | 0.14 (0.16) |
| All three | 3.4 (4.8) | 0.37 (4.7) | 30 (32) | 52 (61) | 0.41 (2.5) |
| They return | 0.42 (1.7) | 0.55 (1.1) | 1.6 (3.8) | 26 (31) | 0.49 (0.78) |
| After all three | 0.10 (1.0) | 0.17 (0.49) | 0.16 (1.1) | 0.19 (0.58) | 0.10 (0.12) |

## The second run held

It had the code of `22a9a2f9`, and the double star. Every reader got every one of the 22,631 messages, once and in order. No send was refused, and the 341 nodes ended with the same messages and state. Three joins were made again, since their host had died between the draft and the signature.
Both the code and the gateways' links had changed, so we cannot say which helped the phones.

| Stage | Home to home | Gateway to gateway | Home to gateway | Gateway to phone | Phone to gateway |
| --- | --- | --- | --- | --- | --- |
| Warm-up | 0.09 (0.18) | 0.22 (0.31) | 0.13 (0.25) | 0.75 (9.2) | 0.39 (0.80) |
| Calm | 0.08 (0.11) | 0.15 (0.27) | 0.10 (0.23) | 0.43 (2.4) | 0.17 (0.24) |
| Keynote | 0.07 (0.16) | 0.55 (1.1) | 0.26 (0.70) | 23 (106) | 0.43 (0.44) |
| Before the power cut | 0.08 (0.12) | 0.19 (0.38) | 0.11 (0.25) | 12 (26) | 0.14 (0.17) |
| Power cut | 1.9 (3.0) | 0.54 (1.0) | 1.3 (2.6) | 1.1 (19) | 0.36 (0.50) |
| The server returns | 0.09 (0.31) | 0.14 (0.30) | 0.15 (0.35) | 0.24 (9.0) | 0.15 (0.18) |
| After the power cut | 0.11 (0.30) | 0.13 (0.32) | 0.14 (0.24) | 0.21 (0.28) | 0.20 (0.22) |
| Gateway destroyed | 0.06 (1.1) | 0.42 (1.9) | 0.12 (1.9) | 19 (33) | 0.34 (0.36) |
| After the gateway | 0.06 (0.23) | 0.14 (0.24) | 0.10 (0.21) | 0.24 (3.4) | 0.15 (0.15) |
| Internet cut | 0.06 (1.1) | 0.11 (0.26) | 59 (62) | 0.22 (0.46) | 0.10 (0.22) |
| The internet returns | 0.87 (2.2) | 0.98 (2.3) | 1.5 (4.1) | 9.3 (15) | 0.53 (0.56) |
| After the internet | 0.07 (0.29) | 0.12 (0.17) | 0.10 (0.16) | 0.13 (0.22) | 0.09 (0.09) |
| All three | 3.0 (4.8) | 0.15 (4.5) | 31 (33) | 0.34 (0.83) | 2.7 (2.7) |
| They return | 0.79 (1.4) | 0.56 (1.3) | 3.3 (5.6) | 8.2 (12) | 0.55 (0.55) |
| After all three | 0.07 (0.29) | 0.16 (0.21) | 0.11 (0.30) | 0.15 (0.28) | 0.09 (0.12) |

## The third run failed its check

It had the code of `8dd5bf61`, a new seed, and other machines. All 41 servers had one history with all 22,635 messages, every browser got everything, and no send was refused.
But after 45 s of quiet, **four of the 300 phones each still differed from the servers in one room, and one phone's reader lacked a message.** Phones opened 30 gaps, and were late in every stage. It was not run again.

- Three of them had all the talk, and lacked 86 to 294 of the keynote's joins. They said that they were catching up, and no longer did 13 s later.
- **The fourth lacked one of a session's 81 messages, and did not know it.** For the last 100 s its status said that nothing was missing, and it stored nothing more. The cause was not traced. A quiet room may be swept only every ten minutes, so it may have healed later.

The phones' surviving gateway was 88% busy, against 56% in the second run, and still lacked 8,752 events after the talk had begun. One machine of phones was 94% busy, and half of its talk from gateways took over 10 s. On the others 7% to 29% did, against at most 3% before.
The code, the seed and the machines had all changed since the second run, so a regression is not ruled out. What came after `8dd5bf61`, such as the mend for lost orphans, has not run on these machines.

| Stage | Home to home | Gateway to gateway | Home to gateway | Gateway to phone | Phone to gateway |
| --- | --- | --- | --- | --- | --- |
| Warm-up | 0.11 (0.21) | 0.50 (17) | 0.29 (11) | 38 (88) | 0.67 (1.6) |
| Calm | 0.08 (0.12) | 0.43 (0.61) | 0.15 (0.49) | 21 (67) | 1.1 (1.1) |
| Keynote | 0.09 (0.13) | 0.83 (3.0) | 0.63 (2.9) | 235 (384) | 2.5 (2.5) |
| Before the power cut | 0.07 (0.15) | 0.57 (2.7) | 0.25 (2.6) | 345 (376) | 0.46 (0.52) |
| Power cut | 1.3 (2.9) | 1.0 (7.2) | 1.2 (6.0) | 319 (348) | 0.58 (0.67) |
| The server returns | 0.12 (1.1) | 0.35 (1.2) | 0.17 (1.1) | 144 (314) | 0.29 (0.90) |
| After the power cut | 0.06 (1.1) | 0.23 (1.0) | 0.14 (1.1) | 102 (284) | 0.32 (0.32) |
| Gateway destroyed | 0.10 (1.1) | 0.68 (4.3) | 0.28 (4.9) | 240 (264) | 2.3 (2.3) |
| After the gateway | 0.07 (0.26) | 0.13 (1.1) | 0.13 (0.67) | 49 (233) | 0.40 (0.41) |
| Internet cut | 0.11 (1.1) | 0.48 (1.2) | 59 (67) | 43 (202) | 0.63 (4.5) |
| The internet returns | 1.1 (2.7) | 1.8 (3.0) | 1.8 (18) | 58 (156) | 1.1 (1.3) |
| After the internet | 0.08 (0.26) | 0.40 (1.2) | 0.15 (0.47) | 50 (115) | 0.38 (0.82) |
| All three | 2.5 (4.8) | 0.86 (3.7) | 30 (36) | 43 (110) | 1.8 (5.1) |
| They return | 0.72 (2.1) | 0.82 (3.2) | 2.1 (14) | 34 (54) | 1.2 (1.5) |
| After all three | 0.08 (0.29) | 0.49 (1.1) | 0.17 (0.69) | 18 (54) | 0.59 (0.63) |

## What it found

No message was lost from the venue. Only the last is mended.

- **Phones lag when a crowd joins their room.** With 250 joins a second the p99 was 23 s in the first two runs, while browsers at gateways had under 1 s. Each phone takes every join and its enrolment, and the two that we watched ended with 57,000 of the venue's 102,581 events. Their gateway was over 90% busy, and their machines 60% to 90%, so a part of this may be the rig's.
  Our guess is that a room with a rush has its talk named and not pushed (`PeerSendQueue`), so that talk waits behind the joins. To try: push talk ahead of strangers' joins, and fetch those only in spare air.
- **Phones lag when their gateway dies:** a p99 of 19 s in the second run. The local network pings a silent peer only after 15 s. Browsers had moved within 2 s.
- **A gateway pauses in its catch-up.** The sign-ins made 60,000 events in half a minute. In the second run, 30 of the 38 gateways whose logs we have then stored nothing for 10 to 42 s, though they lacked from 2 to 22,242 events. The one that we looked at was idle, and said that it was catching up. Most were level at 80 s, and those with no pause at 41 s. The cause was not traced. `Fetcher` waits up to 90 s before it asks a stream again, which is where we would look first.
- **The internet's return disturbs everyone for a second or two.** In the second run 187 browsers took that for a dead host, and moved.
- **Without internet every page asked every host how fit it was,** each 15 to 30 s. We found that by reading the app while we modelled it, and the benchmark's clients do not ask. By arithmetic, 15,000 pages and 43 hosts make 28,000 requests a second, or 670 on each gateway, most on new TLS connections. A page now asks about four by lot, and the last on its list, which is a home server. That is a tenth as many on a gateway. It was not timed.
  A page still greets every host once, and asks them all when its own has died.

## The servers at full size

One rented machine with 32 cores of an AMD EPYC, on loopback, with the servers of `67ce3494`.

**30,000 readers on two home servers** of eight cores, by `bench venue` with four shares: empty stores, 1,000 rooms, 50 messages a second. All got everything.

| | Three runs | Limit |
| --- | --- | --- |
| All have signed in, s | 38, 29, 32 | 60 |
| An announcement's last reader, the worst of five, ms | **1,614**, 156, 139 | 300 |
| The same while 5,000 join one room in 20 s | 248, 212, 186 | 300 |
| The p99 of talk meanwhile | 169, 110, 85 | 250 |

In the first, the arrival took 67 s of the plan's 55, and the generator itself was up to 1,585 ms late in that stage.
A run before these ended with lost connections. All its clients had one address, which may have 14,424 of a server's 19,232 connections. Each share now has its own. A venue behind one NAT would meet the same limit.

**Two million events,** by `bench ingest` on eight cores, while `bench clients` ran on the others. A start took **6.0 s** (5.7 to 6.6) against a limit of 5. A new gateway had everything after 159 s, which is 12,600 events a second against 10,000.
When it first serves the newest talk was not measured. A server copies the oldest first, so that cannot be within the 10 s.

**15,000 readers at 1,000 messages a second,** on eight cores with an empty store, in stages of 20 s beside that ingest. No send was refused.

| | Seed 1 | Seed 2 | Seed 2, `-Xms4g` | Limit |
| --- | --- | --- | --- | --- |
| p99, ms | **237** | **103** | **284** | 100 |
| While 5,000 join | 130 | 113 | 177 | 250 |
| All are back after a kill, s | 11.1 | 11.4 | 10.5 | 15 |
| p99 of the next 20 s, ms | 429 | 949 | 1,374 | |

We had guessed that the heap's growth from 32 MiB made the tail. A large first heap did not help, in one noisy run. The server uses 6.5 to 7.6 of its eight cores, so it has no slack, and only cheaper writes or shorter lines will give it some.
A gateway on one core with 750 readers had a p99 of **97 ms** against 50, in one run. Its collector's pauses were 5 to 14 ms. Neither gap was closed.
