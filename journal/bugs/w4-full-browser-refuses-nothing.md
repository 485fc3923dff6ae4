# W4. A browser that was out of storage refused nothing, lost the message, and stopped receiving

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `BrowserStorageIT.onAFullDiskTheTextStaysInTheComposerAndReadingGoesOn`, `roaming.test.ts`
- **Cost:** none measured

**How it showed.** The composer cleared, the row said "Still trying" for ever, and after a moment without Wi-Fi no host could be joined.

**Cause.** `localStorage` succeeds in memory. A failed write of the signed log passed for a failure of the network, and reading the log wrote to it.

**Fix.** The durable write of W2 fails openly, and the text stays in the composer. A failed write of the log is a refusal. No failure of the log keeps the page from joining a host. The reproduction passed when it was run again.

**Review.** The test in Chromium was run again and its screen looked at. A failed write of the log or of the needs is a refusal before any signature leaves the browser. A test fails when the fix's key line is taken out.
