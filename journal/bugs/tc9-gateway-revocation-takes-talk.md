# tc9. Revoking a gateway with `--keep-nothing` withdrew attendees' delivered messages

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `VenueCommandTest.keepingNothingNamesTheSanctionsThatFallAndSparesWhatAServerRestored`
- **Cost:** such a revocation needs `--history` or `--force`

**How it showed.** Five messages that the gateway had restored after a split were withdrawn, with no word.

**Cause.** They rested on that gateway's `KEEP` alone.

**Fix.** The command looks into a history that the folder knows of, and refuses if others' talk rests on the server. With no history at hand it can only say that it may.
