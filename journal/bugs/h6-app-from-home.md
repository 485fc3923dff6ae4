# H6. An app that was first opened from home could not call the other gateways

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `worker.test.ts`: "each start has the worker fetched anew"
- **Cost:** the service worker is installed anew at each start, and a page under HTTPS calls each host once on reaching a gateway

**How it showed.** Her page took a minute to leave a frozen gateway.

**Cause.** Chromium takes a page to be as public as the server that its service worker came from, and a public page needs a permission to call a private address. The worker was never fetched anew.

**Fix.** The worker is registered under a new address at each start, so from the second start at the venue the page is local. For the first, the page calls the other hosts on arriving, so that the browser asks for the permission then, and not in an outage. When the reproduction was run again the page moved after 5 s. No real phone has shown the prompt.
