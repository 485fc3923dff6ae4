# M90. A client that ruled gzip out was sent gzip

- **Status:** fixed
- **Found by:** a tester, by reading the code
- **Test:** `HttpLimitsTest.butNotForOneThatRulesItOut`
- **Cost:** none measured

**How it showed.** With `Accept-Encoding: gzip;q=0`, a large answer came compressed.

**Cause.** The node looked only for the word.

**Fix.** It heeds a weight of 0.
