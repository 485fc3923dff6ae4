# W70. After a change of hosts, the app's answer was ordered before the question that it had shown

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** "what she writes in … follows what she has seen, though its host lacks that", in `roaming.test.ts`
- **Cost:** one number for each room in the browser's storage; a room that a fast clock has put ahead on one side of a split is put ahead on the other by a page that moves there and writes

**How it showed.** A gateway started during an outage, with a clock that was ten minutes fast. A page there showed "Question?", moved to another gateway, and wrote "Answer!" without quoting. Every node then showed the answer first.

**Cause.** The page asked a host only for a time after the user's own last event. What it had shown counted only for a reply that was put aside.

**Fix.** The page keeps the latest time in the order that it has shown in each room, for other tabs and later visits too. Every draft in that room must come after it. Times beyond 2⁵⁰ are left out: only an attacker takes a room there, and a host that lacks his events could draft nothing.
