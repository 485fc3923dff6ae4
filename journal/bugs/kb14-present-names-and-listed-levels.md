# KB14. A mention without an id goes by the present name, and an organiser shows at her listed level

- **Status:** open
- **Found by:** a review of the code
- **Test:** `OwnDataTest.aMentionByNameOutlastsAChangeOfThatName` and `NotifierTest.aMentionThatAnEditAddsIsPushed`, which are expected to fail. The level has none
- **Cost:** none

**How it shows.** A mention that an edit adds, or that a client sends with no ids, stops counting when its subject changes her name. An organiser whom a room's levels list is shown at that level, though she has every right.

**Cause.** Such an event has only the name, and each reader compares that with her own. A client sends the whole table of levels back, so it must be shown what is listed.

**To try.** Neither was built.

- Compare with the name that the reader had at the message's place in the order. That is still a guess, since a writer beyond a split knows an older one, and the app is told only present names. Ids in an edit would need a new form of it.
- Show the organiser's level, and put the listed one back when the table returns. A browser with its own key checks each draft against the table that it sent, so it would need the listed level too.
