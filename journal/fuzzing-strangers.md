# Fuzzing quiet halls of strangers

**The problem.** The other fuzzers passed while [single](bugs/dg1-query-never-turns-down.md) [messages](bugs/dg3-nobody-tells-the-phone-behind.md) [never came](bugs/dg4-relay-gives-the-wrong-twin.md). Their venues are small enough for whole stores to be compared, or their talk never stops, and a later message then shows the gap.

**What `--strangers` draws.** Four to ten nodes stand in a tree, and one has a line. A room elsewhere has 4,500 messages, so that all phones are partial. After a long quiet, one message is said behind a broken line, or by a member who is away and online, so that it is no cargo.
Six in ten venues end with no server, three in ten give phones room for 30 or 100 events, and three in ten have two events with one hint.

**Twins.** To find a pair takes about 260,000 signatures, which is too many for each seed. So those venues share one set of keys and their first steps, and a test checks that the pair still collides.

**What it found.** [Three faults of sparse halls](bugs/pl1-sparse-hall-has-no-way-for-a-query.md), in its first 60 seeds.
The audit also took it for a breach when a phone named an event that it had evicted a moment before. It now asks that the event has been synced since the node's start.

A seed takes about ten seconds of a processor.
