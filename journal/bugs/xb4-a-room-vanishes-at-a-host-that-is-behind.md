# xb4. A whole room vanishes at a host that is behind

- **Status:** partly fixed
- **Found by:** an outside test of the clients
- **Test:** `absent.test.ts`, "a room that she joined on another device"
- **Cost:** one request every 30 s for each such room. A room that has really gone leaves the list one round trip later

**What should hold.** What the page has shown stands until a host that holds it says otherwise.

**How it showed.** West is cut off. At East, Mia joins a room on her laptop, and reads it on her phone, with half a sentence typed. East dies, and the phone moves to West. The open conversation becomes "You are not in this room. Join", and the room leaves the list, with all that she had read.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `web/chat/model/Session.ts`, `apply`: at an `afresh` it drops every room that the host does not name, unless the outbox has an entry for it. Only a join that this very browser signed is brought along. By reading, a shown invitation and a direct conversation that was accepted on another device go the same way, and `saveHistory` then drops the offline copy.

**Fix.** `AbsentRooms` keeps such a room until the host tells of it, or holds the membership event that the page has shown.

**What is left.** A reload at that host still drops the room until the split ends. So does an invitation whose event's id the page was not told.
