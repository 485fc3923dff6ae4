# fk3. `poster = false` opens the venue

- **Status:** fixed
- **Found by:** an outside test of what users of other products have met
- **Test:** `PosterVenueTest.aMistakeNamesItsLine`
- **Cost:** a poster's word in the venue file cannot be one such as `true`, `open` or `none`

**How it showed.** With `poster = false`, or `poster = no # not this year`, `venue make` made a poster whose word was that value. A stranger who typed it got a badge.

**Cause.** The line knew only `yes` and `no`, and took anything else of four letters for a word.

**Fix.** A value that reads as a switch is refused, in the languages of the ticket shops' vocabulary, and also with a comment after it. It is not taken for `no`, since the other lines of the file refuse `false` too.

**What remains.** A venue that was made with such a word stays open until `venue make` is run with a corrected line.
