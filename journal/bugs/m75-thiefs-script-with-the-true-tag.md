# M75. A thief's script that bore the true ETag outlived its server

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `worker.test.ts`, `SiteTest.soIsOneThatBearsTheTrueOnesTag`
- **Cost:** under HTTPS each opening of the app fetches its page, and hashes its files; other pages and the QR reader are fetched whole each time

**How it showed.** In an attack on [the fix of H10](h10-bad-script-outlives-its-server.md), in Chromium. The thief served its own script, or its own service worker, with the ETag of the true one. It ran at three of three later starts.

**Cause.** The browser only asked whether its copy was still good, and the true host said yes. Besides, the worker looked for its offline copy in every cache, though it renews only its own, and it left the QR reader and the other pages to the browser's cache.

**Fix.** A host always sends the whole worker. The worker fetches other files whole, and reads only its own cache. At first it also fetched the app anew at each opening. It now [checks its copy against the page's digests](../a-reload-fetches-nothing.md). A thief who removes the worker is [M76](m76-thiefs-page-is-never-renewed.md).
