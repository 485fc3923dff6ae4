# Running the link code in the lab

**The problem.** The lab gave sync perfect knowledge of its neighbours, for nothing. So it reported 2.5 times the message bytes on Wi-Fi, where real sockets cost 4 to 8 times,
and it could not run the radio of a real phone. A second model of that radio lived in one test.

## Where the code runs

| Option | For | Against |
| --- | --- | --- |
| In the lab's process, in both modes | no new protocol to the nodes | a process would not run what ships |
| In the simulator, on each node's own side | runs in parallel | every advertisement would wake a node, and the code would wait for the node's disk, which it does not on a device |
| In each process, and on the air's side in the simulator (chosen) | as on a device, where links have their own threads | all of it runs on the simulator's one shared thread |

The lab's Wi-Fi is now a link of datagrams, whose peers are IP addresses. One adapter puts the shipping discovery on it in both modes, and runs on many machines needed no change.

## Discovery had to become cheap

Once counted, it cost 10 bytes a second for each phone with multicast and 48 without. The scenarios allow 2 and 20 for everything at rest.
These are bytes a second for 100 idle phones at 10% loss, from `NeighbourhoodTest`. The first row is the old figure for each phone, times 100.

| | With multicast | Filtered, one address known |
| --- | --- | --- |
| Before | about 1,000 | about 4,800 |
| Fewer announcements, and two missed beacons before trying unicast; a star; pings only to the silent | 129 | |
| Three missed beacons (chosen) | 59 to 80 over five seeds | 493 to 503 |

- **Most of the old cost with multicast was false alarms.** One lost beacon in ten sent a tenth of the crowd to try unicast with each announcer.
- **A star, not a mesh.** On one shared channel every tree costs the same copies, and each further edge only adds upkeep. The price: a hub that answers pings and relays nothing is not routed around.
- **A frame's header went from 9 bytes to 1.** It was 5% of the bytes in a talking hall. Frames name their venue themselves, and the source address names the sender.
- **Swallowed multicast still counts.** Sync's beacons into a filtered network broke the fuzzer's idle limit on 2 of 250 seeds, until the link stopped sending them.
- **While frames go by multicast, announcements slow to one in 20 s.** A new filter is then noticed within 50 s instead of 25.
- **Wrong guess:** that a gateway which only visits a filtered cell should be the address that all are told. If it was destroyed first, nobody there ever met: 4 of 1,300 fuzz seeds.
- **Wrong guess:** that two missed beacons would do for everyone. A phone that had never heard multicast then needed two of a newcomer's three announcements, and two tests failed. It now acts on the first.
- **Nearly missed:** the Android app stops listening for multicast in a pocket, and then hears no announcements either. It now asks those whom it heard last.

## Fewer Bluetooth connections

Every phone kept four to six connections, whether or not it could broadcast, and greeted on each every 5 s. A hundred idle phones may spend 100 bytes a second.
Now phones that hear broadcasts pass the mesh's beat in their advertisements, and keep one silent connection in reserve.

- One connection for every phone that cannot broadcast was too few. With a phone leaving every 6 s, someone was cut off for 324 s of 600. With three it was 0 to 4 s.
- A reserve connection with no timeout at all let a silent stranger hold a place for ever, which the fuzz test found. Its neighbour's advertisements now count as its sign of life.
- A connection that a walk has stretched to the edge of the fringe can last for ever, with each greeting sent dozens of times. A listener now closes one whose other end is out of sight.

With the chat steps taken out of the scenarios, on one seed:

| | New connections | A pocketed phone is next to a listener | Two away | Further | Has no connection |
| --- | --- | --- | --- | --- | --- |
| `crowd-both` | 0 | | | | |
| `pockets` | 186 | 79% of the time | 20% | 1.1% | 0% |
| `real-phones` | 1,084 | 87% | 12% | 0.8% | 0.0% |
| `changeover` | 990 | 87% | 12% | 1.4% | 0.3% |

`CrowdTest` now runs on a floor of the lab, with its limits unchanged. It lost four things that only the old model had: rotating addresses, dials that hang, GATT's small writes, and connections
that end for no reason. `BluetoothTest` still covers hanging dials and small writes.

## The lab against real sockets

`scripts/compare-wifi`, with 20 phones, 2 messages a second and the first design's sync. Bytes a second; the lab's is the mean of five seeds.

| | Real | Lab | Difference |
| --- | --- | --- | --- |
| With multicast, talking | 831 | 848 | -2% |
| With multicast, idle | 41 | 43 (41 to 46) | -4% |
| Without, talking | 12,898 | 12,963 | 0% |
| Without, idle | 185 | 194 | -5% |

Idle with multicast is under one datagram a second, so chance moves it most: an earlier run, before announcements were slowed, was 11% under the lab.
