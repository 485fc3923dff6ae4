# se8. A phone made a home server's loss good

- **Status:** fixed
- **Found by:** an outside test of the servers, on real processes
- **Test:** `WholeOrBehindTest` (the single steps)
- **Cost:** 32 bytes in `keys/order` for each other server, and one sync when it is first known

**How it showed.** The only home server lost its store in an outage, and a phone with only its own rooms dialled it. With 8 of 6,440 events it said that it was up to date, and signed a closing that put a member out.

**Cause.** It learnt whom to wait for from the enrolments in the store that it had just lost. `venue make` hid that, since it puts an enrolment of each gateway into the imported file. The single steps do not.

**Fix.** The other servers' badges are kept beside the keys (`KnownServers`), and a loss is [a debt](../debts.md) to them. The same mistake let a home server that had lost its whole folder pass for a first start. It now takes an enrolment of its predecessor as evidence of a loss.

**What is left.** A server that has lost both its store and `keys/order`, in a venue of the single steps, knows of no gateway until one dials it or a phone brings its enrolment. It [now waits all the same](a-server-that-lost-its-list-waits-for-nobody.md).
