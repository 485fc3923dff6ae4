# KB14. A mention without an id goes by the present name, and an organiser shows at her listed level

- **Status:** partly fixed
- **Found by:** a review of the code
- **Test:** `OwnDataTest.aMentionByNameOutlastsAChangeOfThatName`, `NotifierTest.aMentionThatAnEditAddsIsPushed`, `NotifierTest.anEditTellsNobodyWhomAnEarlierWordingMentioned`. What is left has none
- **Cost:** a host keeps each stock client's earlier names in memory

**How it showed.** A mention that an edit adds, or that a client sends with no ids, stopped counting when its subject changed her name. One that an edit added was not pushed. An organiser whom a room's levels list is shown at that level, though she has every right.

**Cause.** Such an event has only the name, and each reader compared that with her own. A client sends the whole table of levels back, so it must be shown what is listed.

**Fix.** A stock client's counts go by the name that she had at the message's place in the order. An edit is pushed to those whom no earlier wording mentioned, for a message's first 16 edits.

**Left.**

- The app is told only present names. So there an unread mention with no id becomes a plain unread message when she changes her name. Ids in an edit would need a new form of it.
- The organiser's level. A host could show the higher one, and put the listed one back when the table returns. But a browser with its own key checks each draft against the table that it sent, so it would need both.
