# xb2. A mention is dropped from a message for good

- **Status:** partly fixed
- **Found by:** an outside test of the clients
- **Test:** `mentions.test.ts`, "while the list of members is slow"
- **Cost:** such a message lists no ids, so it tells each namesake, and a later change of name changes whom it mentions

**What should hold.** Whoever is mentioned is told.

**How it showed.** Mia types "@Tove Ness @Ravi Menon your talk is on now". Tove has spoken lately, and Ravi has not. The list of members takes 8 s (`Roll.ts` calls a crowd's list megabytes; the proxy delays that one request). The message is signed with Tove's id alone. Ravi has no mention, and by reading no push, and nothing tells Mia.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `web/chat/model/Mentions.ts`, `listFor`, waits 3 s and then lists those whom the partial roll knows. A message that lists any id is no longer read by its text. By reading, the same happens if the list fails, or the host lacks his join.

**Fix.** If a name after an `@` fits nobody, and the list of members is late, has failed, or lacks a crowd's newcomers, the message lists nobody. It is then read by its text. The page cannot look a name up by itself, since it cannot tell where the name ends.

**What is left.** A host that is behind can give a list that lacks his join.
