# W61. A browser's join was not given a deleted text that it needed, and stranded all that the user wrote afterwards

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `BrowserKeyTest.aJoinBringsAlongADeletedTextThatItNeeds`
- **Cost:** anyone who may join a public room can be given a deleted text of it that has not reached the home server, as a member already could

**How it showed.** A room's creator deleted a message, and then changed the room's rules. She joined and wrote, and the gateway was lost. At the next one her join and her message waited.

**Cause.** The join needs the change, which needs its author's earlier events. [W3's fix](w3-p1-lost-target-strands-messages.md) gave deleted texts only to members, and she was none yet. Her later drafts need them only through her own join, whose needs a browser is taken to hold.

**Fix.** A need that may be lost is given to whoever may read its room. That hides no less, since such a user could join and then be given it. The test failed before, and passes now.
