# rs5. A slow catch-up set a whole crowd sweeping at once, and a narrow channel never recovered

- **Status:** fixed
- **Found by:** a developer, by running the scenarios on a new seed
- **Test:** `TrickleTest.soDoesOneThatHasSinceFoundItselfAmongStrangers`, `RollCallTest`, `AcceptanceTest` (`keynote-narrow`)
- **Cost:** in its first minute among strangers, a leaf lets a hub dole catch-up out slowly. A leaf that has lost a part of the roll call sends up to 2 kB of names, at most twice in two minutes

**How it showed.** On seed 9101, `keynote-narrow` ended with 97 messages undelivered, 499 views unequal, a post refused, and 24 times the air. On the same seed `keynote` took 20.8 s, for a limit of 20.

**Cause.** A leaf that has been fed slowly for 15 s sweeps for itself. That path began a sweep that was waiting, without looking at the rules for a crowd.
The start fills a narrow channel, so the hub's parcels were slow, and 138 leaves swept it within two seconds. Its replies went ahead of its parcels, and it slowed down for their queue. The enrolments never came, and in the rush each leaf asked each author for hers.

In `keynote`, seven leaves had lost a parcel of the roll call. They asked again who was there, but a hub answers that once in two minutes.

**Fix.** That sweep obeys the rules for a crowd too (`AntiEntropy.heard`). A leaf that holds over a third of the enrolments after a roll call asks for the rest by name (`RollCall`).

| Caught up, s, and air | Seed 1 | Seed 9101 |
| --- | --- | --- |
| `keynote-narrow`, with the second change and other trials | Never, 16 | Never, 24 |
| With the first too | 30, 2.2 | 29, 2.5 |
| `keynote`, with neither | | 21, 2.5 |
| With both | 10, 2.0 | 13, 2.1 |

[The table of scenarios](../scenarios-on-new-seeds.md) has more seeds.
