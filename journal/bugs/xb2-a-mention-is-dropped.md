# xb2. A mention is dropped from a message for good

- **Status:** open
- **Found by:** an outside test of the clients
- **Test:** none yet
- **Cost:** none

**What should hold.** Whoever is mentioned is told.

**How it showed.** Mia types "@Tove Ness @Ravi Menon your talk is on now". Tove has spoken lately, and Ravi has not. The list of members takes 8 s (`Roll.ts` calls a crowd's list megabytes; the proxy delays that one request). The message is signed with Tove's id alone. Ravi has no mention, and by reading no push, and nothing tells Mia.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `web/chat/model/Mentions.ts`, `listFor`, waits 3 s and then lists those whom the partial roll knows. A message that lists any id is no longer read by its text. By reading, the same happens if the list fails, or the host lacks his join.

**Fix to try.** If the roll is not whole and an `@` is left unresolved, list nobody, so that the text is read; or look those names up one by one.
