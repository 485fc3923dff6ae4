# KC10. A phone whose badge is revoked as lost cannot bring its earlier talk home

- **Status:** fixed
- **Found by:** the audit
- **Test:** `RealNodesTest.whatALostBadgeHadSaidStillComesHomeAndItIsGivenNothing`; over a radio, `KeepTest.aLostPhoneThatKnowsOfItsRevocationStillBringsItsEarlierTalkToAHall`
- **Cost:** a home server keeps such a device's stream for 10 s after the last new event, where it hung up at once. Whoever has the phone can store events over the internet, as over a radio, up to the badge's allowance

**How it showed.** The rules fold what a lost badge said before its revocation. But if that talk was only on the phone, it never arrived by the internet.

**Cause.** A server sent a revoked device its revocation and hung up. The known issues said that every node refuses such a phone, but only streams do. The test over a radio passes without the fix.

**Fix.** A device that holds its own revocation as lost sends its enrolment and its events that are not known to be at home, 64 kB on each stream. The home server stores them and answers nothing, so sync never serves that device. With no receipt to end it, the device repeats all of it after pauses that double.

The server takes events of any date, and leaves them to the rules. Taking only those from before the revocation would have shown a text whose later deletion was left behind.

**What is left.** The phone's marks never say that the talk has arrived. It sends only its own user's events, and not what it carries for others, nor its files.
