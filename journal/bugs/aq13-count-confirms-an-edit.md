# aq13. The count of an alarm confirmed words that a gateway lacked

- **Status:** fixed
- **Found by:** an outside test of the app, and one of the clients (cx4)
- **Test:** `ShowingsTest.anEditIsCountedAnewAndAServerThatIsCutOffHasNotConfirmedIt`
- **Cost:** A question among the servers has 20 bytes more. Each page reports again after an edit

**How it showed.** "NORTH door" was edited to "SOUTH door" while a gateway was cut off. The count included that gateway and its pages, which still said NORTH.

**Cause.** Counts and confirmations were kept by the pin, which an edit does not change.

**Fix.** They are kept by the event that gave the present words: the edit if it is later than the pin. A server confirms only if it holds the pin and that edit. Pages and phones report each wording that they show.
