# uh7. A small workbook still took all memory

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `HostileWorkbookTest.orRepeatsALongTextTooOften`
- **Cost:** none

**How it showed.** 60,000 cells named one shared text of 32,000 letters.

**Cause.** The fix of ST9 bounded the cells, and each gets its own copy of a text.

**Fix.** A workbook is refused beyond 100 million characters.
