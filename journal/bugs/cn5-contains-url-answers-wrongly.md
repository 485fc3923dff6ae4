# cn5. The `contains_url` filter answered wrongly

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `FilterTest.aFileIsFoundByItsUrlAndItsName`
- **Cost:** none

**How it showed.** True gave nothing, and false gave files too.

**Cause.** The filter was older than files, and took false for absent.

**Fix.** It has three values, and looks at the message as its reader is given it.
