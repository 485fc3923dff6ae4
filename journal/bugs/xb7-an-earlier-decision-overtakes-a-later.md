# xb7. A chair's earlier decision overtook her later one

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `outbox.test.ts`, "a decision whose target a host lacks"
- **Cost:** none

**How it showed.** A chair put up one poll as her gateway died, and another at a gateway that lacked the first. When the halls met, the screen changed to the first.

**Cause.** A reaction whose target is lacking waited aside, and was signed when its target came, so after her later mark.

**Fix.** A mark or a closing keeps its place in the order while it waits, as a reply does.

**What failed, and what is left.** A client with no key of its own cannot keep a place, and is as before.
