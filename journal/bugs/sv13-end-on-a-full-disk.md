# sv13. The event's end deleted nothing on a tight or full disk

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `ErasureWhenFullTest`, `FullDiskTest.aStoreThatHasFilledItsDiskCanStillEraseAndBeEmptied`
- **Cost:** see [sv19](sv19-full-server-erases-nothing.md)

**How it showed.** With 2 MB free a gateway exited after each start, and with none it went on serving its history.

**Cause.** The wipe zeroed every page in one transaction, whose log was as large as the history, and it ran outside the handling of failed writes. A full node also dropped the end with all that arrived, and each refused write put off a wipe that was due.

**Fix.** The wipe only frees the pages, which takes a page of log for each thousand. The purge that follows is a `VACUUM` of the emptied store, and cuts the file short. Both may use the reserve of sv19, and a failure is tried again each second. A node keeps a genuine end in mind whether or not its group was stored.

**What was weighed.** Deleting the store's files and making new ones needs no room at all, but a crash in between would leave a node that has forgotten the end, and PostgreSQL and Android would each need their own way.

**What stays.** A full node fetches nothing. It hears the end over any stream, or as it is broadcast. A full phone that missed the broadcast learns of it when it next connects to a server, or has room.
