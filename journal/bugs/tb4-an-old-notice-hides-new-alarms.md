# tb4. One notice from another hall hid every later urgent announcement

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `urgent.test.ts`
- **Cost:** none

**How it showed.** A page that had seen an announcement moved to a gateway that lacked it and was catching up. No later one showed there.

**Cause.** The page asked about the old one before it showed any, and repeated that for as long as the answer was 503.

**Fix.** What is new shows first, and the old ones are asked about afterwards. `copyAtHost` takes a host that is catching up for one that lacks the event.
