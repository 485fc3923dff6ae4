# tb11. A stock client's reply lost its own words with the quote

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `TimelineTest.aReplyKeepsTheWordsThatDirectlyFollowThatCopy`
- **Cost:** none

**How it showed.** A reply had no empty line after its quote, and lost its first paragraph.

**Cause.** The node cut to the first empty line.

**Fix.** It cuts the quoted lines, and one empty line after them. The app's check of a draft does the same.
