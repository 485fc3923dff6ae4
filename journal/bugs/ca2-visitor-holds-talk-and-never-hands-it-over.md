# ca2. A visitor held a group's talk, and never handed it over

- **Status:** partly fixed
- **Found by:** an outside test of what a carrier's receipt leaves out
- **Test:** `VisitorTest`
- **Cost:** a partial phone offers what it has overheard on a Wi-Fi with no server, at four bytes an event

**How it showed.** Dan came from a gateway to a group on its own Wi-Fi, stayed for 90 s, and had its messages on his disk. Back beside the gateway, he did not hand them over.

**Cause.** What a partial phone copied was cargo only far from servers, and any Wi-Fi passed for near one.

**Fix.** A Wi-Fi counts only while a server is known there.

**What is left.** In two runs of the case on real processes, seven of eight visitors handed the talk over. The eighth is not traced. The likeliest cause is that a phone which has just changed networks still counts the old one's gateway as known. The giver of the receipt keeps its duty either way.

**What failed.** A story on the virtual clock passed on the old code too, so the test checks the rule itself.
