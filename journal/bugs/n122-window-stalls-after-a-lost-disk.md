# N122. After a lost disk, a phone's window can stand still for a minute

- **Status:** open
- **Found by:** the outside check, on seeds 7304 and 8102
- **Test:** `ProvedWindowTest.aMessageThatAServerLacksTooHoldsNoWindowUpForLong`, expected to fail. It shows a cause that fits
- **Cost:** none

**How it shows.** Fourteen phones and a gateway share a Wi-Fi with 10% loss, and hold 3,500 events. One phone loses its disk. Its windows open within 6 s, and a stock client waits at their gaps. The largest room's window then stays at one place for 65 s, and another's for 45 s, until all three gaps close within 3 s. Nothing is lost or shown wrongly, but the client sees no earlier talk for 70 s, where the check allows 45.

**The cause is not known.** Two of [the window's rules](../proving-a-window.md) could give such a wait: a loose end is sought for a minute, and a window over a recent rush moves only on a server's fresh page. A story in virtual time that prints `Filling.obstacle` and `messagesHeldBack` would tell them apart.

**A later try did not show it.** The same venue was simulated three times, twice with all the talk in the last three minutes. Every gap closed within 9 s of the loss of the disk. The run on real processes was not repeated.
Nor did 30 more lost disks under 8 to 25 messages a second, some on links of 500 kbit/s: all 90 gaps closed within 21 s. So the rule for rushes is unlikely to be the cause.

**What fits.** In one outside run, three gaps closed after 66, 66 and 67 s. A message that is cited, and that nobody holds any more, stops a window for the minute in which it is sought.
To take a server's word sooner would end that wait. But on a radio anyone can claim to be a server, and that minute is what keeps a liar from passing a withheld stretch off as lost. It needs a signed word, which was not built.
