# st9. A small workbook takes all of `venue make`'s memory

- **Status:** open
- **Found by:** an outside test of crowds and sizes
- **Test:** none yet
- **Cost:** none

**How it shows.** Each of 20,000 rows has an empty, formatted cell in the last column. The command ends with an `OutOfMemoryError`.

**Cause.** `Row.addTo` keeps a view of all of a row's cells, and neither the columns nor the unpacked size are bounded. No fix has been tried.
