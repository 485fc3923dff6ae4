# OP2. `archive` left out a public room whose creator was banned, with no word

- **Status:** fixed
- **Found by:** an outside test of the organiser's tools
- **Test:** `ExportTest.theArchiveHasARoomWhoseCreatorIsBannedFromTheVenue`, `theArchiveSaysWhatItLeavesOut`
- **Cost:** none

**How it showed.** Eleven messages of other people were in no page, and the manual's next step deletes the only other copy.

**Cause.** The command had copied the directory's rule, which hides such a room from newcomers.

**Fix.** The room is archived. The same silence was in two more places, and both now warn: a readable room that is no longer public is named on the terminal, and files that the server lacks are counted there and in the index. A closed room's name stays out of the pages, since those may be published.
