# cn7. A host's new store made its stock clients' private talk unreadable for good

- **Status:** fixed
- **Found by:** an outside test of the connectors
- **Test:** `RestoredDevicesIT`, `SignInKeysTest.aGuestReadsOnAfterHerHostHasLostItsStoreWithNoBackup`
- **Cost:** a restore leaves one more file, `restored-devices`, until the node has taken it in. A server keeps one more, `hosted-devices`, and a hosted login or logout waits for it to be synced. That file and `keys/` together open what `store/` and `keys/` do

**How it showed.** Two stock clients talked in private at a gateway. Its operator followed the steps for a damaged database, or those for a move to PostgreSQL. Both signed in again, and could read nothing.

**Cause.** A hosted key is derived from the node's key and a salt. The salt is only in a note of the store, and a restore into a node brought events alone.

**Fix.** `restore` hands over those notes too. From a damaged store it takes every version of them that has a sound checksum. The node keeps a line only if it gives the enrolled key. A restored device never signs, since the new store may lack the end of its chain. It only reads, for its heir: the next sign-in with its badge, or the first that came before the restore. Notes of `06b0d33a` have the same form.

**What was weighed.**

| Option | Why not |
| --- | --- |
| An encryption key from the node's key and the badge alone | Every copy of the badge would read all the past ([cl2](cl2-a-copied-badge-reads-past-talk.md)), and `keys/` alone would open private talk. It mends nothing that is stored already |
| Bring back the tokens and passwords | A backup would undo a logout. Clients have also dropped their tokens by then, at the first 401 |
| Tell from the note of sessions who has signed out | A damaged store has old and new versions of it, in no sure order. The mark is in the device's own line, and counts if any version has it |

**With no backup.** The audit's `keep --seed 9420 --homes 2 --seconds 100` once broke "guests' private talk outlasts a store" 12 times of 40. A seed does not fix the timing, and in a second run `lose_store` hit only a phone, and the check held. With `--without lose_server lose_writer damage_store` it hit a gateway, and the check broke 9 times of 47. The five that were printed were all of that gateway's guest, and from before the loss. That fault deletes `store/` and restores nothing.

A server now keeps a copy of those notes in `hosted-devices`. A start gives the store the devices that it lacks, and they read as restored ones do. The first start copies those of an earlier release.

The first version copied a device only when it was used, and read the copy only at a sign-in. An outside test of it found six faults, each of which now has a case in `SignInKeysTest`.

| | How it showed | Now |
| --- | --- | --- |
| ue3, ue5 | A restored backup brought older word of a logout, which lost talk or gave it to a copy | The copy is in the store first, and a restore changes no device that is there |
| ue6 | A backup of the new store lacked the keys of a guest who was not back yet | Likewise |
| ue4 | An heir's sign-out freed the lost device for any copy of the badge | The sign-out is also that of the devices which only the heir opened |
| ue9 | A stolen badge signed in at the empty store, and read until its retirement came back | The copy marks a revoked device as signed out |
| ue10 | A guest of an earlier release who had not called lost her key | The first start copies all |

| Option | Why not |
| --- | --- |
| The salts in `keys/`, or salts that are short enough to search for | `keys/` alone would open private talk and sign as every guest |
| Only each run's salt in the file, which spares a write at each sign-in | Nothing would say which stock client had logged out |

**Its limit.** If the whole folder is lost, so are the keys that no backup has, as with a phone. The documents promise no more.
