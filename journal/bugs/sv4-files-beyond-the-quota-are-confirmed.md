# sv4. Files beyond the quota were confirmed, and then deleted

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `FileServingIT.ofSixFilesThatAreSentAtOnceOnlyTheOneThatFitsIsConfirmedAndSoIsItsRepeat`
- **Cost:** none measured

**How it showed.** With room for one file, six that were sent at once all got 200. Five were gone a day later.

**Cause.** The send checked the quota, and reserved nothing. The pin's own refusal was only logged.

**Fix.** A send reserves its share of the quota, and holds its blob against eviction, before the message is signed. The pin redeems the reservation. A repeat of the same transaction shares it.
