# H10. A script from a stolen server stayed in the browser after the server was gone

- **Status:** fixed
- **Test:** `worker.test.ts`, `SiteTest.aServiceWorkerFromAnyAddressIsRenewedWithTheTrueOne`
- **Cost:** under HTTPS the app opens 2 s later when its host is silent

**How it showed.** The thief's script ran at six of six later starts.

**Cause.** The service worker served its copy first, and renewed it only when the cached script asked.

**Fix.** It asks the host first, and serves its copy only if that fails or takes 2 s. When the reproduction was run again, the thief's script ran at none of the six.

A thief could also have installed a worker of its own from an address that the true server lacks, and a browser keeps a worker whose renewal fails. So a host answers every renewal with the true worker.
