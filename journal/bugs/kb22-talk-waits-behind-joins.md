# KB22. While thousands join their room, phones get its talk minutes late

- **Status:** open
- **Found by:** a run on rented machines
- **Test:** none
- **Cost:** none

**How it shows.** In [the congress on machines](../congress-machines.md), one delivery in a hundred to phones took 345 s or more.

**The cause is not known.** The guess is that a room with a rush has its talk named and not pushed, so that it waits behind the joins. The run has not been repeated, and no fix has been tried.
