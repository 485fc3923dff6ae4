# FI9. The archive lost the name of a file with a caption

- **Status:** fixed
- **Found by:** an outside test of what users of other products have met
- **Test:** `ExportTest.theArchiveKeepsAFilesNameAsText`
- **Cost:** none

**How it showed.** Three files were `HASH.bin`, under "Save the file".

**Cause and fix.** Files on the disk are named by their hashes, and nothing else had the name. The link now shows it, and saves the file under it.
The first attempt let a quotation mark end the attribute, since the escaping had only ever served between tags. The test caught that.
