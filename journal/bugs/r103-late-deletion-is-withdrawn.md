# R103. A message showed again if its author deleted it just after her kick

- **Status:** partly fixed
- **Found by:** [an attack on `KEEP`](../attacking-keep.md)
- **Test:** `UnwitnessedTalkTest.anAuthorsDeletionCountsWheneverItWasMadeAndIsNoLineOfTheRoom`, `KeepTest.aDeletionOfWhatTheCutKeepsCountsUnlessAFinderMayHaveMadeIt`, `RestoreTest.nobodyGetsAVoiceThroughTheReasonOfALateDeletion`; the limit: `UnwitnessedTalkTest.aLostDeviceDeletesOnlyWhatItsRevocationDoesNotKeep`
- **Cost:** with a modified client, someone who was kicked can still delete up to 256 of her own messages at each server
- **Known issue:** a message can show again if its author deleted it just after her badge was revoked.

**How it showed.** Ana is kicked from a closed room, beyond a split. She deletes an earlier message, and her device confirms that. When the kick arrives, the deletion is withdrawn and the text is back.

**Cause.** A server restored a late deletion only if it had restored its target too. A message that the kick's cut kept needed no restoring.

**Fix.** A server restores an author's late deletion of any message that shows. The rules already allowed such a `KEEP`, so no stored verdict changes. To accept these deletions by rule would need no server, but would change what existing histories show.

Since [KB4](kb4-ban-withdraws-what-its-node-lacked.md) that holds after a ban too. Organisers can read the text for the day until it is erased, and a report keeps its evidence.

**A deletion that gives a reason** is now restored too. That had been the first design, and let a kicked user go on speaking through her reasons. So no client is given the reason of a restored deletion.

**What has no fix.** If her badge was revoked as lost, the same deletion may be its finder's, who could then delete all that she had said. A moderator must delete the message then, and also while no server is in reach.

**Since version 5 of the rules** such a deletion [counts by itself](../talk-by-its-date.md), and no server signs for it.
