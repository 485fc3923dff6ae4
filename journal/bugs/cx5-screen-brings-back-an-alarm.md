# cx5. A screen brought back an alarm that was deleted or ended

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `watcher.test.ts`, "among hosts that are behind"; `ScreenTest.aScreenThatOpensLaterIsToldOfEachEndAndDeletion`
- **Cost:** An answer has about 200 bytes more for each of the last 32 ended announcements

**How it showed.** A false alarm was deleted. The screen moved to a gateway that lacked the deletion, and "FIRE" was up again. So it was for an alarm that had ended before the screen was opened.

**Cause.** A host named only its last pin, and no deletion or edit, so the stale host seemed to lack nothing. The screen held back only the pins that it had shown itself.

**Fix.** A host tells of ended announcements too, each with the order of its last write, and names the act by which an event is deleted or withdrawn. `Alarms` merges all hosts' words, announcement by announcement. It goes back only on the word of a host that holds what it has seen.

**What failed, and what is left.** One version number for an announcement does not do: an edit beyond a split is later than the end, and must not revive it. The first merge forgot an edit at an end, so a host that raised the message again brought back its first words. The property test found that at its fourth seed. A screen that opens after an alarm was withdrawn by a sanction can show it from a stale host, until it next asks one that holds the sanction.
