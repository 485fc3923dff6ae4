# H10. A script from a stolen server stayed in the browser after the server was gone

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `worker.test.ts`, `SiteTest.aServiceWorkerFromAnyAddressIsRenewedWithTheTrueOne`
- **Cost:** under HTTPS the app opens 2 s later when its host is silent

**How it showed.** The thief's script ran at six of six later starts.

**Cause.** The service worker served its copy first, and renewed it only when the cached script asked.

**Fix.** It asks the host first, and serves its copy only if that fails or takes 2 s. When the reproduction was run again, the thief's script ran at none of the six.

A thief could also have installed a worker of its own from an address that the true server lacks, and a browser keeps a worker whose renewal fails. So a host answers every renewal with the true worker.

**Review.** `SiteTest`'s case fails without the fix, and the reproduction passes. In Chromium a thief got round it with the true ETag, which is [M75](m75-thiefs-script-with-the-true-tag.md), and by removing the worker and having its page cached, which is [M76](m76-thiefs-page-is-never-renewed.md).
