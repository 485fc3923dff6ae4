# Gateways and home servers read each other's logs

**The problem.** A gateway and its home server inferred from counts, sweeps and timers whether either was behind, while home servers exchanged exact positions. Three bugs came of that ([vf1](bugs/vf1-spare-gateway-levels-an-emptied-home.md), [vd7](bugs/vd7-enrolment-then-outage-blocks-bans.md), [wc4](bugs/wc4-replaced-gateway-is-awaited.md)). `UpToDateTest` restores, rolls back, wipes, replaces and splits servers at random, and an oracle reads every disk. Before this change a server claimed to be up to date while a connected one held more on 6 of 40 seeds.

**The decision.** One protocol, `LogExchange`, runs between home servers and between a gateway and a home server. It knows nothing of streams: it takes datagrams that may be lost, repeated or reordered, in pages of any size. `Completeness` is the one value that the status, the guard, the health checks and the `behind` file read.

| Step | Seeds that fail the oracle |
| --- | --- |
| Before | 6 of 40 |
| Gateways read logs | 2 of 40, both between home servers, which allowed 3 s of lag on a new stream too |
| No such allowance before the first time level | 0 of 40, and 5 of 160, all for not being level within 30 s |
| A log that is read to its end cancels what that server had counted earlier, since it may have lost that. A loss that is made good no longer passes for a new one at the next restart. The serving device is noted from its log too | 0 of 1,000 |

## Bytes

One gateway with a tenth of the speakers, messages of 62 characters, frames in both directions for a minute of virtual time. Each is one run.

| Messages a second | Before | After | |
| --- | --- | --- | --- |
| 0 | 638 | 1,144 | |
| 5 | 61,087 | 65,623 | +7.4% |
| 50 | 614,856 | 623,847 | +1.5% |

The home servers' form, with ids of 20 bytes, a question every 100 ms and a report twice a second, was not tried on such a line: by arithmetic its ids alone add 10% at 50 a second. Four things make it cheaper, and they were not measured apart.

- An id takes 8 bytes, of which two name the author, since nothing waits for an overdrawn badge's event.
- A question is held until there is news that is 2 s old. That is also what ends vd7.
- What the other has sent or named is left out.
- An arrival number is a *sum* over the events, so equal sets have equal numbers in any order. The asker gives its own, and if the log has it, nothing before is named. Two stores with the same 10,000 events and no marks, as after an upgrade or a restore, compare with no ids at all.

## What was chosen against

| Option | Why not |
| --- | --- |
| A random id for each store, and a witness shows a mark from before the loss | A gateway has marks only of the home servers that it has dialled, and none after an upgrade. One flag at the gateway, that no whole home server has filled it yet, says the same for all of them |
| Only a witness's own store counts, so an emptied gateway never does | If it is the very device that served, nobody else is left to wait for |
| Let sync's proofs move the marks | It ties the protocol to one transport, and the checksum does the same unless the sets differ for good |
| Believe every mark that shows a loss | A stolen gateway could then hold up closings, and its own revocation at the desk, without end. One is believed in each run, and that wait is 15 minutes at most |
| Run it between gateways too | Each would name every event to every other |

**A wrong turn.** A page first looked up the arrival number of every id. The store in memory finds those by a scan, so a test that copies 50,000 events took five times as long. Only the last id is looked up now.

## What real processes showed

| Trial | Found | Mended by |
| --- | --- | --- |
| Folders of `7a7a5428` with 6,000 events, upgraded during 70 messages a second, on a line with a round trip of 200 ms | No set at one end was ever a prefix of the other's log, since talk was always on its way in both directions. So the checksum did not match, and they read from the start at 256 ids a round trip: by arithmetic 26 minutes for two million events | `LogTail` tries the sums that differ only by the last few events of either side. A test with 100,000 shared events now names under 3,000 |
| A restored home server that hears its gateway only by multicast | It had all events, and still waited after 40 s, as it did before this change. Logs were compared on connections alone | The exchange also runs on broadcast lanes while there is no stream, and there either end begins it. That server is now level after 8 s |
| A home server of `7a7a5428` beside a new one | Each hung up on the other's reports. Both said that they were well and up to date, and no log named the cause | Frames are of version 3, so an older node is refused and named |

After that upgrade the servers stayed level during the talk, and six bans were each signed within half a second. Two equal stores of two million events, with no marks and no talk, were level within 5 s of their start.

**The 15 minutes stay** for a home server and a gateway that lose their folders together. The new gateway has nothing that a stand-in lacks, so any rule that believes it would bring vf1 back.

## Level as of a mark

With 16 speakers at 100 messages a second on a line of 200 ms, both servers said that they were catching up for as long as the talk lasted, and the gateway refused bans. The logs were level all the while.

**The first guess was wrong.** It was that each sweep names what is in flight, and so calls for the next. But with 200 speakers at the same rate, an outage and a rise of the round trip left nothing behind. With 16 it took no fault at all: each of them said over three messages a second, so their talk travelled as catch-up, by name, and every such name counted as a gap. One fast talker was enough to stop a hall's bans.

| Option | Result |
| --- | --- |
| While the log is level, nothing that the other names is a gap | It ended the bug, and failed `UpToDateTest` and `CutGuardTest`. On a thin line the log's next page waits behind talk, and a server that had just named 300 old events could go before the log showed them |
| **Such a name is a gap once it is two round trips old, or its stream has closed** | Chosen. `LevelUnderTalkTest` has the case |

A level log also proves what a sweep would: that all which the other held two holds and a round trip ago is here. It proves nothing while the home server says that it is behind another, while an overdue event is still lacking, or while old events are coming. Without each of those three, one case of those two tests failed.

## What is left

- Sync's `HomeLag`, `ServerLeads` and the count in `HomeCount` stay. Phones need them, and so do gateways among themselves and a gateway that catches up through phones. So this added more lines than it removed.
- If two stores differ for good, by an overdrawn badge's void events, the checksum never matches. With no mark, each then reads the other's whole log: 16 MB and 7,800 round trips for two million events, during which it says that it is catching up. That was not run.
- A home server that has lost events cannot tell a gateway that was emptied at the same time from a stand-in, unless its store knows that device. It then waits for 15 minutes, and the oracle allows that. Of 2,100 rounds, 254 had such a pair of faults and 88 of those took over 30 s. No other took over 23 s.
- A disk that once served, was set aside and is put back as a stand-in counted for its badge, until [KC6](bugs/kc6-a-gateways-old-disk-counts.md).
