# st9. A small workbook took all of `venue make`'s memory

- **Status:** fixed
- **Found by:** an outside test of crowds and sizes
- **Test:** `HostileWorkbookTest`
- **Cost:** a workbook is unpacked twice

**How it showed.** Each of 20,000 rows had an empty, formatted cell in the last column, or one cell was in column ZZZZZZ. The command ended with an `OutOfMemoryError`.

**Cause.** A row kept a view of all its cells, and neither the columns nor the unpacked size were bounded.

**Fix.** A row keeps its cells up to the last filled one. A workbook is refused beyond ten million such cells or 200 MB unpacked, or if a cell lies far beyond the last column. The library makes room for a row before it hands it over, so that last check searches the text beforehand. A letter keeps 30 accents at most, since composing more took quadratic time.
