# cx11. A page gave up on a key that it owed

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `readers.test.ts`, "a page goes on asking what it owes, however long it is offline"
- **Cost:** a request every few seconds for each such room, while the page has no host

**How it showed.** A page heard of a join, and then had no Wi-Fi for 40 s. The newcomer waited for the key until the writer next looked at that room.

**Cause.** `Readers.refresh` ended after eight failures, and at any error of the host.

**Fix.** It ends only when the host refuses for good, or after eight forged answers, since each of those makes the page leave its host.
