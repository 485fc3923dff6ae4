# vc8. Steps of the operator's guide failed, and `restore` as root left a node that could not start

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `RestoreCommandTest.rootRestoresANodeForTheOwnerOfItsSetUpFolder`, `rootHandsAnotherUsersNodeNoFilesThatItCouldNotRead`, which run only as root; `RestoredAccountsIT`, `AccountTest.aRestoreAddsWhatAnEarlierReleaseKeptAndReplacesNothing`. The corrected sentences have none
- **Cost:** a user's note of account data has a time for each item. A restore leaves one more file, `restored-accounts`, until the node has taken it in

| How it showed | Fix |
| --- | --- |
| `restore` to a new folder as root left the unit starting again for ever, with "permission denied: data/lock" | The folder goes to the owner of the one that it lies in, before it is moved there |
| Into a node's folder, root wrote files that the node could not read, and said that they were handed over | It refuses, and says how to run it. To change their owner afterwards would race the node, and have root follow paths that the node's user controls |
| `/etc/sysusers.d` does not exist on a fresh Debian 12, so no user was made | The step makes it |
| Nothing put `harbor` on the `PATH` | The installation has a link |
| The move to PostgreSQL did not say to stop the node, or to delete the old store | It says both. See also [VC9](vc9-stores-set-aside-outlast-the-end.md) |
| Account data was gone after a damaged store or that move, with no word | `restore` brings it |

**Account data.** A salvage finds every version of a note that is left in the file, and a backup may be older than the store. So each item now has the time of its writing, which never falls, and a restore keeps the latest. An item of an earlier release has none: it replaces nothing, and of several such versions the last in the log counts. A read receipt names an arrival, which means nothing in another store, so it is taken in after the events and given the latest.

| Option | Why not |
| --- | --- |
| One revision for the whole note | A read marker in the new store would outdate all that the old one had |
| Add only what the store lacks | An older backup that is restored first would keep out the damaged store's newer list |

**Its limit.** A client that writes its list of blocked users between the new store's start and the restore replaces the old list, as any later write does.
