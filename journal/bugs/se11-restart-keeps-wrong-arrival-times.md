# se11. A restart keeps wrong times of arrival, so a ban hides the wrong talk

- **Status:** fixed
- **Found by:** an outside test of the servers, with a gateway that booted offline with a wrong clock
- **Test:** `KeepTest.orThatStartedOnceMoreBeforeItLearntTheTime`, and the three after it
- **Cost:** one note, `arrivals.doubt`, while a server's time is unconfirmed

**How it showed.** The gateway was restarted once more before its line came back. With a slow clock it restored what Ben said after his ban. With a fast one it left hidden what he said before.

**Cause.** `ArrivalLog` corrected only the pages of the present run, since it kept the first unconfirmed page in a field.

**Fix.** That page is in a note, with the steady clock's epoch and the offset by which the pages are dated. They move with each step of the clock, in this process or a later one, until the time is confirmed.

Across a reboot nothing has timed the stop. The earlier pages must end before this boot began, and that is all that is certain. Of the readings that fit, the log takes the later, since that vouches for less:

| The clock turned out | The earlier pages |
| --- | --- |
| Slow | move by the same error, but not beyond this boot |
| Fast, and they would end after this boot began | move by the same error |
| Right, but some start had found it behind the log | move up to this boot |
| Anything else | stay |

To mark them as having no time was simpler. But then a second power cut in an outage would lose talk at a gateway whose clock had always been right.

**The same mistake elsewhere.** A ban that reached such a gateway before the time did, as by a phone, was judged once by the wrong times. The room is now looked at again once the time is confirmed. Meanwhile a server whose clock has gone back does not vouch against an act that seems to come from the future.

**A wrong first try.** "They would end after this boot began" had no tolerance. A time that is told over a line is right only to a second, so a reboot straight after the last message moved right pages by ten minutes.

**What is left.** A clock that was slow without going back, and that the next reboot set right, looks like a right clock and a longer stop.
