# N122. After a lost disk, a phone's window can stand still for a minute

- **Status:** open
- **Found by:** the outside check, on seeds 7304 and 8102
- **Test:** none
- **Cost:** none

**How it shows.** Fourteen phones and a gateway share a Wi-Fi with 10% loss, and hold 3,500 events. One phone loses its disk. Its windows open within 6 s, and a stock client waits at their gaps. The largest room's window then stays at one place for 65 s, and another's for 45 s, until all three gaps close within 3 s. Nothing is lost or shown wrongly, but the client sees no earlier talk for 70 s, where the check allows 45.

**The cause is not known.** Two of [the window's rules](../proving-a-window.md) could give such a wait: a loose end is sought for a minute, and a window over a recent rush moves only on a server's fresh page. A story in virtual time that prints `Filling.obstacle` and `messagesHeldBack` would tell them apart.

**A later try did not show it.** The same venue was simulated three times, twice with all the talk in the last three minutes. Every gap closed within 9 s of the loss of the disk. The run on real processes was not repeated.
