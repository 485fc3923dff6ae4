# ap28. Search missed the name of a file that had a caption

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `FilterTest.aFileIsFoundByItsUrlAndItsName`
- **Cost:** none

**How it showed.** A search for the name had no result.

**Cause.** Only the text was searched, which is the name only where there is no caption.

**Fix.** The node and the app search the name too.
