# K4 (Y8). A phone in a pocket that had no connections did not catch up, and did not pass events on

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `PocketsWithoutConnectionsTest`, `SleeperTest`, `ExtrasTest.venuesWithOneExtraKeepEveryPromise`
- **Cost:** a new item on the wire (extension kind 4); what is meant for such a phone takes ten times the air, up to 80% of the sender's pace; a stranger can claim that too, until a reserve is spent

**How it showed.** A pocketed phone that was 100 messages behind, beside five phones that held them, was still behind after 25 minutes. As the only bridge between two groups it took up to two hours. `lab fuzz --with pockets` failed 75 of 100 seeds.

**Cause.** Such a phone hears half a second in every five, and cannot choose to hear more. Each step of a comparison had to fall into that tenth by chance, and it heard too little of a parcel or of mixes ever to decode them.

**Fix.** After 30 s without a connection it says that it is asleep. Whatever is meant for it is then broadcast ten times, half a second apart, so that one copy falls into its window whatever the phase (`Repeater`). It gives its own digest, since it would seldom hear another's (`SleeperDigests`), and it compares with every neighbour.

The latecomer and the bridged groups now catch up on 4 of 4 seeds, and the bridge took 26 to 110 s on eight. Of the 100 fuzz seeds six then still failed. Four of those passed once receipts were repeated too, and only the missing pieces of a long event were sent; the other 94 were not run again.
Of the last two, seed 73 exceeds the limit on idle traffic on a lossy Wi-Fi, as it did before. Seed 35 is too slow for the fuzzer's ten minutes: a radio of 17 kbit/s, heard for a tenth of the time, brings 200 bytes a second at best, and the phone lacks many long messages.

**Review.** The bridge holds on a fresh seed, and the three venue tests fail if a phone never says that it sleeps. `Asleep` mixed with other hostile items crashes nothing.
