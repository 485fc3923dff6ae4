# ua1. A file was stranded on the machine that stood by

- **Status:** fixed
- **Found by:** an outside check of a cluster's record under faults
- **Test:** `FileServingIT.aStandbyGivesTheHolderTheFilesThatNoOtherNodeHas`
- **Cost:** the holder, and each standby that has files, keep one more connection to PostgreSQL, with one small query a second. The database needs room for 16 MB for each standby

**How it showed.** A guest sent a file at the home server while the gateway's line was down, or too thin to finish. The server was restarted, its standby took over, and every download got 504 although every node was up.

**Cause.** The only copy was in the folder of the machine that now stood by. A standby has no links, and only swept its folder.

**Fix.** The holder lists the blobs that it has sought in vain in the table `file_requests`. A standby fills in those that it has, about 8 MB at a time. The table is unlogged and is dropped after each batch, so no file stays in the database or its log, and the schema's version is unchanged.

**Not chosen.** Finishing the offers before giving up the lease helps neither after a kill nor with the line down. Having the standby push the pins that nobody has signed for misses the files whose gateway has left since. A link between the two needs an address, and both have the same device key.

**What remains.** The standby gets no copy in advance. With no gateway, a file is hidden while its machine is off, and its own mark says that it has one copy.
