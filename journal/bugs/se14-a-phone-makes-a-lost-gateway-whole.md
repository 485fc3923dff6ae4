# se14. A phone made a gateway's loss good where there is no home server

- **Status:** fixed
- **Found by:** an outside test of the servers, on real processes
- **Test:** `WholeOrBehindTest` (no home server)
- **Cost:** such a gateway waits up to 15 minutes for another that is packed away, as a home server does

**How it showed.** One of two gateways lost its store while their cable was out. After one phone's visit it called 16 of 6,429 events whole, and signed a closing.

**Cause.** A gateway waited only if it had a line to a home server, since gateways had no way to prove that they were level with each other.

**Fix.** A gateway with no home server owes its loss to every other gateway that it knows of, and reads their logs ([the debts](../debts.md)).
