# Y3. On guest Wi-Fi the internet's return started a storm of requests

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `FedPhoneTest.anEventThatIsLateDoesNotStartAComparisonOfEverything`
- **Cost:** none measured

**How it showed.** Hundreds of phones asked for all that was queued for them, and some then stayed behind for ten minutes.

**Cause.** An event that waited in the queue made each phone compare everything. What was sent in a parcel was recorded as held, so its repairs were dropped.

**Fix.** A node that is being fed makes no such check, and a parcel to one peer no longer counts as held (`FedPhoneTest.whatWasSentInAParcelIsNotTakenToBeHeld`). The reproduction passed on two seeds, and caught up in 4 and 7 s. `guest-wifi` is now gated.
