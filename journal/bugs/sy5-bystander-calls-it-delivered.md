# sy5. A bystander told the only custodian that a message was delivered

- **Status:** fixed
- **Found by:** an outside test of the core on phones
- **Test:** `DutyToCarryTest`, `OneLossTest`
- **Cost:** see [the decision](../duty-to-carry.md)

**How it showed.** A guest's message left a gateway with no line on a stranger's receipt. A member fetched it too, and the gateway was destroyed. The two phones stayed together for a minute. The stranger then went online, and never handed the message over.

**Cause.** The member took whatever came from a server for delivered, and said so in answer to the stranger's offer. That ended the offers. The pledge stayed, but only kept the event from eviction: after a start, a phone asked for its pledges' receipts only if it had evicted.

**Fix.** A receipt begins a duty that only a server's signature ends, and a start resumes it. Unsigned word does not touch what was receipted for a server, and stops other offers for ten minutes at most. A carrier whose question is in vain sends a plea, which each node passes on whatever it believes.

**What was weighed.** A gateway could flag each copy of an event of which it is the first holder. That mends one source of the false word, and leaves digests, twins and liars.
