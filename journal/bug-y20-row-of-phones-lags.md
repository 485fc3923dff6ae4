# Y20. At the end of a row of Android phones, messages can be minutes late under heavy talk

- **Status:** open
- **Test:** `ExtrasTest.theEndOfARowOfPhonesKeepsUp`
- **Cost:** none measured
- **Known issue:** Three or four phones away from a gateway, in a row with nobody else near, messages can take two to four minutes while the venue says about two a second. They do arrive. Moving nearer to others helps.

**How it showed.** Seed 20 of `lab fuzz --endless` caught up in 250 s, against a limit of 180 s. It passed before catch-up was paced by the crowd, and another run of the same venue took 149 s.

**Cause.** Not traced. The nearer phones count their broadcasts as swamped and take feeders. The last two seem to get too little talk to notice, and go on relying on a full radio.

**Fix.** None was tried. A listener could take a swamped peer that is nearer to a network for its feeder.
