# uc2. A home server with a tight disk kept files from the other one

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `FileCustodyTest.aTightHomeServerKeepsNoFileFromTheOther`, `withDeletionsRestoresAndATightHomeServerEachFileEndsAtHomeOrNowhere`
- **Cost:** for a file that nobody has, each other home server asks up to 64 neighbours every 200 s

**How it showed.** A gateway was connected to the one of two home servers that had 400 MB free. Its guest's file never reached the other.

**Cause.** The tight server dropped the offer. The other asked only it, and only gateways passed such searches on.

**Fix.** A server with no room passes an offer on to the home servers, relays the blob, and passes the receipt back as in [ua3](ua3-phones-file-is-never-marked-at-home.md). Home servers pass every fourth search on too, which serves one that has lost its disk. A search that cannot go to all neighbours goes to the servers first.

**Not chosen.** Having the tight server say that it is full. Its gateways would move, but it still has room for talk, and with two tight servers they would have nowhere to go.
