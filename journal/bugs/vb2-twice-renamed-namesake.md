# vb2. A namesake who had set his name twice stayed unknown to a phone

- **Status:** fixed
- **Found by:** an outside test of the fix for co9, on real processes
- **Test:** `PartialPhoneTest.evenIfItWasOffWhenAnOutsiderTookThatName`
- **Cost:** a phone fetches a namesake's earlier names too

**How it showed.** A new phone showed an impostor with no number, for good.

**Cause.** The phone was given the namesake's last change of name, without the one before. It waited, and nothing asked for more.

**Fix.** Up to 15 earlier changes go with it. Namesakes are also [compared](co9-look-alike-has-no-number.md) now, which brings a chain of any length.
