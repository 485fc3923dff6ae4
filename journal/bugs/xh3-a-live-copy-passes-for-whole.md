# xh3. A folder that was copied while its node ran passed for whole

- **Status:** fixed. It was a gap in the fix for [xd3](xd3-a-folder-written-back-passes-for-whole.md)
- **Found by:** a review of that fix, and then shown on real processes with `rsync` 3.5
- **Test:** `StoreAgeTest.norWithACopyThatHasMissedTheStamp`, `suchMarksDoNotSayWhereTheLostLogEnded`
- **Cost:** none. The stamp's name is longer

**How it showed.** `rsync -a` copied a home server's folder while one message came, and said that `keys/order.3` had vanished. The copy was later written back with `cp -a`, while the gateway's line was down. With 12 of 23 events the server said that it was up to date, and signed a closing. After the fix it says that it is catching up, and refuses.

**Cause.** The only evidence was a second stamp, which the copy had to bring along. The stamp that stayed said nothing by itself.

**Fix.** The stamp's name now has the count of the store's events too, as in `order.17.6440`. It is renamed only after the commit, so a store with fewer events has provably lost some, whatever was copied and however. That also shows a copy in place of only `store/` and `keys/order`. Marks that are behind their stamp no longer say where the lost log ended, since a sibling could vouch up to that old end.

| Option | Why not |
| --- | --- |
| Record the stamp's number in `keys/order` now and then, and take a stamp that is far ahead for a copy | It needs a sync at each record, or a power cut passes for a copy. And "far" is a tolerance, within which a copy still passes |
| Stop renaming while a program reads the folder | A node cannot know that |
| Keep only the count, and drop the serial number | Two stamps also show a copy with as many events, whose other marks are old |

**What is left.** The name lags by up to a second, so a copy from the node's very last second is not noticed. Nor is one whose writer also deletes the newer stamp and keeps the inode of `keys/order`, as `rsync --inplace --delete` does. That is an image of the disk.
