# P9. On Wi-Fi with no multicast and no gateway, 100 phones chatter when silent, and miss the 1 s promise

- **Status:** fixed in the simulator; not run again on processes
- **Found by:** the outside review that made the list of bugs
- **Test:** `NeighbourhoodTest.aCrowdThatIsOneGroupHardlyChangesItsPeers`; expected to fail: `HarshLinksTest.aHundredPhonesOnWifiWithoutMulticastGetLongerMessagesInTime`, which once passed on three seeds by its draw, and so runs six
- **Cost:** protocol: an announcement's padding now holds numbers; two groups that heard each other's announcements but could not connect may take some minutes to join
- **Known issue:** with no multicast and no gateway, 100 phones on a channel of 1 Mbit/s have not been shown to get 90% of two messages a second within 1 s: two runs on a busy machine gave 82 and 87%, and the simulator misses it once texts are 100 bytes long. Put a gateway in the hall.

**How it showed.** On a channel of 1 Mbit/s, silent phones sent 30 kB/s. At two messages a second traffic was 3.1 times the message bytes for each receiver, and only 79 to 84% arrived within 1 s.

**Cause.** Every phone traded a peer each minute, in case another group had formed apart, and each trade changed routes all over the crowd.

**Fix.** A phone trades on a sign of another group, and otherwise once in 20 minutes. Each announcement repeats the numbers of the last five that its sender heard, and one with none in common is that sign (`AnnouncementLog`). With 100 processes, in two runs, silence then took 2.3 to 8.4 kB/s, and talk 2.46 and 2.39 times for each receiver. But only 82 and 87% arrived within 1 s, with a p90 of 1.8 and 1.3 s. The machine was busy both times.

**What is left** is a queue, and no difference in behaviour was found. One message is 99 copies, which take a third of a second of that channel, so messages that come close together wait for each other.
The simulator, with the same 100 phones and 120 messages:

| Talk | Share of the channel in use | Within 1 s |
| --- | --- | --- |
| evenly spaced, one seed | 53% | 99% |
| at random times, five seeds | 53% | 97 to 98% |
| at random times, on 800 kbit/s, four seeds | 66% | 88 to 94% |

The processes used about 66% of their channel, and the last row shows that the promise is marginal at that load even with no shortage of CPU. They sent about a quarter more than the simulator for each message.
Longer texts and ARP, which the simulator lacks, account for less than half of that by estimate. The rest was not traced, and may be repeats for answers that a busy machine delayed.
The expected failure shows the same queue in the simulator, on the full 1 Mbit/s: texts of 40 bytes are in time on its three seeds, and texts of 100 or 120 are not.
Left to do: run it on an idle machine. If it still misses, the phones must form a star round one of themselves, which took 1.94 times the message bytes round a gateway.
