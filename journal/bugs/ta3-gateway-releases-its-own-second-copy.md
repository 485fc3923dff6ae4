# ta3. A gateway released the second copy of its own guests' messages, so losing that gateway lost them

- **Status:** fixed
- **Found by:** an outside test of the promises under faults, on real processes
- **Test:** `StrangersReceiptsTest.theSecondCopyOfAGatewaysOwnMessageOutlastsThatGateway`, `soDoesThatOfALoneHomeServersOwnMessage`
- **Cost:** where a server has no other in reach, phones keep their pledges for its guests' talk, up to their bound, and go on offering it

**How it showed.** A guest posted at a gateway with no line. A stranger's phone gave the receipt. The gateway died 80 s later, and the stranger walked to one that was online. The message never arrived.

**Cause.** The phone offered its cargo to the very server that had claimed the receipt. That called it delivered, and signed for it, which ended the cargo and the pledge. "A server has it" stood for "there is a second holder".

**Fix.** A gateway relieves no carrier of an event that came in at it, until another server is known to have it (`SyncContext.relievesCarriersOf`).
The phone had two more ways to the same belief: an event that came from a server, and a server's matching digest. A receipt to a server now makes the event and its chain cargo again, and no digest ends that, nor the cargo of any pledge after a restart.

**Tried on paper and dropped.** A server's digest could count only the events before its first such event as delivered. One guest of a lone gateway would then keep all later talk cargo on every phone.

**At a home server** the same rule first broke `CustodyTest`: a carrier got no receipt to take back to an author whose browser had uploaded the message there too.
To have each pledge record to whom it was made would have changed the store, and to mark the receipt would have changed its form. Instead, a home server signs for an event whose device it has met as a node, since that node is the second holder.
It remembers those only until it restarts, and then errs towards keeping the copy. No script on real processes covers the home server's case.

**What is left.** A bystander that had the event from the gateway may still call it delivered. That ends the offers but not the pledge, and the event then moves only once the custodian has asked six times in vain for a server's receipt, which can take over a quarter of an hour.
