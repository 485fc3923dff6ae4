# Y43. One forged claim that a peer cannot store was believed for good

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `HostileItemsTest.aForgedClaimThatAPeerCannotStoreLapses`
- **Cost:** a peer that truly cannot store is relied on again, until its next repeat, if four or five repeats in a row are lost

**How it showed.** After one `Storage` item in a peer's name, that peer went on counting as not working, though it kept talking. A phone would then keep other peers beside its gateway, at a cost in air.

**Cause.** Only the peer's own word or its restart took the claim back, and a peer that never failed says nothing.

**Fix.** A true failure is repeated every minute, so a claim now lapses after five. The test fails without that.

**Review.** The test fails if the claim does not lapse. `FrameFuzzTest` sends frames full of such claims, which cost nothing lasting. A forger who repeats one every five minutes is still believed.
