# xd3. A data folder that was copied back in place passed for whole

- **Status:** fixed. It was a regression of the fix for [KC2](kc2-a-power-cut-passes-for-an-old-copy.md)
- **Found by:** an outside test of that fix, on real processes
- **Test:** `StoreAgeTest.norDoMarksThatWereOverwrittenWithTheirCopy`, and the three cases after it
- **Cost:** an empty file in `keys/`, which is renamed at most once a second while events come. A program that copies a running node's folder can find that name gone

**How it showed.** The operator stopped the home server and ran `cp -a copy/. data/`, while the gateway's line was down. With 1 of 16 messages the server said that it was up to date, and signed a closing that put a member out.

**Cause.** `cp` writes into the files that are there, so `keys/order` keeps its inode and its time of birth. Only its time of change had shown such a copy, and the fix for KC2 stopped reading that. Its record named this as a cost, but it had traded a wait for a wrong answer.

**Fix.** A copy replaces contents and deletes no name. So the node keeps a number in the name of an empty file, `keys/order.N`, and raises it at each start and as its store grows (`FolderStamp`). Two such files show a copy. So does one that `keys/order` does not know of, which covers a copy from an earlier release. A rename is atomic, so a power cut leaves one name, and `chown`, `chmod` and hard links add none. Under PostgreSQL there is no stamp.

| Option | Why not |
| --- | --- |
| Read the time of change again | KC2 |
| Compare the time of modification with a recorded one | `cp -a` sets it back together with the record, just as after `chown`. `cp -r` leaves old bytes and a new time, just as a power cut does. The file alone cannot tell |
| Record the stamp's number in `keys/order` | Each rename would need a sync before it, or a power cut would again pass for a copy |
| Rename at every commit | Copies of a running node would often miss the stamp altogether |

**What is left.** A copy that is written in place is not noticed if the newer stamp is deleted as well. One that brought no stamp along was not either, until [xh3](xh3-a-live-copy-passes-for-whole.md). Nor is a copy that was made in the last second in which the node ran. These are like an image of the disk, which only another server's mark shows.
