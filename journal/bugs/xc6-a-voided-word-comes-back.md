# xc6. Turning the poster off and on brought back a word that was voided

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `PosterVenueTest.thereIsNoPosterUnlessTheFileAsksAndNoneOnceItsLineIsGone`
- **Cost:** a poster that is turned on again must be printed again

**How it showed.** The word had leaked, and was changed in the app. After `poster = yes` was taken out and put back, the leaked word admitted anyone again.

**Cause.** The drawn word followed from the venue's key alone.

**Fix.** Each draw also goes by how many words the folder has signed. A drawn word that is in force stays, so no printed poster is voided by the upgrade.
