# M76. A thief's page that the browser was told to keep is never renewed

- **Status:** no fix exists
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** expected to fail: `BrowserStorageIT.aPageThatAThiefToldTheBrowserToKeepGivesWayToTheTrueOne`
- **Cost:** none
- **Known issue:** Whoever has posed as a host, with its stolen HTTPS key or over plain HTTP, can leave a page in a browser's cache that goes on opening at that address after the true host is back. Have those who opened the app meanwhile clear the browser's cache and site data, or move the venue to a new address, and revoke their devices.

**How it showed.** In an attack on [the fix of H10](h10-bad-script-outlives-its-server.md), in Chromium. The thief served its files with a `max-age` of a year, and its script removed the service worker. It ran at three of three later starts.

**Cause.** The browser opens the page from its cache. No code of the true app runs, and no request reaches the true host.

**Fix.** None is possible at that address, since a host can send `Clear-Site-Data` or a new page only in answer to a request. A new address has a cache of its own.
