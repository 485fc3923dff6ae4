# cn7. A host's new store made its stock clients' private talk unreadable for good

- **Status:** partly fixed
- **Found by:** an outside test of the connectors
- **Test:** `RestoredDevicesIT`. `SignInKeysTest.aGuestReadsOnAfterHerHostHasLostItsStoreWithNoBackup` is expected to fail
- **Cost:** a restore leaves one more file, `restored-devices`, until the node has taken it in

**How it showed.** Two stock clients talked in private at a gateway. Its operator followed the steps for a damaged database, or those for a move to PostgreSQL. Both signed in again, and could read nothing.

**Cause.** A hosted key is derived from the node's key and a salt. The salt is only in a note of the store, and a restore into a node brought events alone.

**Fix.** `restore` hands over those notes too. From a damaged store it takes every version of them that has a sound checksum. The node keeps a line only if it gives the enrolled key. A restored device never signs, since the new store may lack the end of its chain. It only reads, for its heir: the next sign-in with its badge, or the first that came before the restore. Notes of `06b0d33a` have the same form.

**What was weighed.**

| Option | Why not |
| --- | --- |
| An encryption key from the node's key and the badge alone | Every copy of the badge would read all the past ([cl2](cl2-a-copied-badge-reads-past-talk.md)), and `keys/` alone would open private talk. It mends nothing that is stored already |
| Bring back the tokens and passwords | A backup would undo a logout. Clients have also dropped their tokens by then, at the first 401 |
| Tell from the note of sessions who has signed out | A damaged store has old and new versions of it, in no sure order. The mark is in the device's own line, and counts if any version has it |

**What stays.** A device that signed in after the last backup has no key left if its store is wholly lost. A salt that is short enough to search for, or one that is kept in `keys/`, would mend that. Neither was built: `keys/` alone would then open private talk and sign as every guest, and nothing would say who had signed out.
