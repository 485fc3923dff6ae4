# P10. At one message a second or fewer, traffic on Wi-Fi exceeds three times the message bytes

- **Status:** open
- **Found by:** the outside review that made the list of bugs
- **Test:** `SparseTalkTest.aHundredPhonesOnWifiKeepWithinThreeTimesTheTalkAtTwoMessagesASecond`; expected to fail: `SparseTalkTest.aHundredPhonesOnWifiKeepWithinThreeTimesTheTalkAtOneMessageInFiveSeconds`
- **Cost:** none measured
- **Known issue:** below about 1.2 messages a second in a hall of 100 on Wi-Fi, traffic is over three times the message bytes, though only about 600 bytes a second in all, or fewer. No design can hold that ratio below about one message in 80 s. Nobody need do anything.

**How it showed.** With 100 processes, multicast and 10% loss, and counting Ethernet headers, traffic was 3.13 times the message bytes at one message a second, 3.99 at one in 2 s, and 6.53 at one in 5 s.

**Cause.** Some traffic goes by the clock. Those three figures fit 2.28 + 0.85 / *r*, where *r* is messages a second: a message of about 170 bytes costs 2.28 times its size with its headers and repairs, and beacons, indexes and digests add about 145 bytes a second. That crosses 3 at *r* = 1.2.

No system can keep the ratio as *r* goes to nothing. A phone that missed the last message, or has just walked in, cannot tell that from silence. If it is to learn of it within *T* seconds, someone must send a frame every *T* seconds whether or not anything is said, and the smallest has 43 bytes with its headers. With messages of *m* bytes the ratio is then at least 1 + 43 / (*T r m*), which has no bound. For *T* = 10 s and *m* = 170 it passes 3 at one message in 80 s, before anything is spent on loss.

Giving up *T* does not help. Every node must get the message in the end, and any number of frames may be lost. So a sender that stops needs word from each of the 99 others, at 43 bytes each, which is 25 times the message.
One that does not stop sends ever more frames for that one message as the silence grows, however it spaces them. Either way the ratio passes 3.

**Fix.** Nothing was changed. **Harbor keeps within 3 times from two messages a second**, by measurement, and from about 1.2 by the fit. Run again, the check gave 2.59 at two a second and 3.19 at one; a silent hall took 25 bytes a second. Those two figures cross 3 at 1.2 as well. Between 1.2 a second and the bound above a better design could do better, by slowing the hub's beacons and the end of each repair with the talk. That makes repairs later, and 90% within 1 s holds only narrowly as it is, so it was not tried.

**Review.** The arithmetic is right, but it shows that no fix exists only below about one message in 80 s. The argument from acknowledgements is about a lone message, since one can cover many. The test that is expected to fail is at one message in 5 s, where nothing rules out a fix and none was tried. So the entry is open for that range.
