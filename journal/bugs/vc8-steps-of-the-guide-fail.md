# vc8. Steps of the operator's guide failed, and `restore` as root left a node that could not start

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `RestoreCommandTest.rootRestoresANodeForTheOwnerOfItsSetUpFolder`, `rootHandsAnotherUsersNodeNoFilesThatItCouldNotRead`, which run only as root. The corrected sentences have none
- **Cost:** none

| How it showed | Fix |
| --- | --- |
| `restore` to a new folder as root left the unit starting again for ever, with "permission denied: data/lock" | The folder goes to the owner of the one that it lies in, before it is moved there |
| Into a node's folder, root wrote files that the node could not read, and said that they were handed over | It refuses, and says how to run it. To change their owner afterwards would race the node, and have root follow paths that the node's user controls |
| `/etc/sysusers.d` does not exist on a fresh Debian 12, so no user was made | The step makes it |
| Nothing put `harbor` on the `PATH` | The installation has a link |
| The move to PostgreSQL did not say to stop the node, or to delete the old store | It says both. See also [VC9](vc9-stores-set-aside-outlast-the-end.md) |
| Account data was gone after a damaged store or that move, with no word | The guide says so |

**What stays.** Account data is one host's, and comes back only with a whole backup. A salvage finds every version of a note that is left in the file, in no order, so it could bring back a list of blocked users that was changed long ago.
