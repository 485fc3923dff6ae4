# W65. A hostile host at which the user chose "Send again" could have a message deleted and its copy rejected

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `roaming.test.ts`: "a host that is asked for a copy cannot draft it before the time of the first"
- **Cost:** none measured

**How it showed.** A host said falsely that a reply waited, and drafted its copy with the time 0. The browser signed that, and the deletion of the first. The room's rules reject a reply that precedes its target, and accept the deletion.

**Cause.** A copy could have any time after the user's previous event.

**Fix.** It must have just the time of the first. A copy with a false membership now takes its deletion with it ([W62](w62-sent-again-after-a-sign-out.md)). The test failed before, and passes now.

**What is left is W6's limit.** The browser cannot judge what a draft cites. So in a room where posting takes a level, such a host can cite levels from before the writer's promotion, and where an attacker has pushed the order it can still choose the time. That copy is rejected like any message that a host spoils: the next host shows it as withdrawn, with its text, and the writer can post it anew. To hold the deletion back until a second host has accepted the copy would show the message twice after every honest split, for as long as the page stays at one host.
