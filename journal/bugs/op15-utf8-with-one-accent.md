# op15. A list in UTF-8 with a single accent was read as Thai

- **Status:** fixed
- **Found by:** following a lead from an outside test of the operator's tools
- **Test:** `TicketExportsTest.utf8WithASingleAccentIsReadAsSuch`
- **Cost:** none

**How it showed.** "Ana Láe" got a badge for "Ana Lรกe", with a note that named the wrong encoding.

**Cause.** Every file went to the guesser of encodings, which needs several such letters to be sure.

**Fix.** A file that is valid UTF-8 is read as that.
