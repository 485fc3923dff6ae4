# tb5. A deleted text and an edited message's old words came back at a host that was behind

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `absent.test.ts`
- **Cost:** One request every 30 s for each such event that the host lacks

**How it showed.** The page moved to a gateway that had two messages, but not the deletion of one or the edit of the other.

**Cause.** A host's silence was taken for a withdrawal. Edits and deletions outlived a host only together with their message.

**Fix.** What the page has shown stands until a host that holds it says otherwise (`Absences`). That now covers edits, deletions, pins, names and topics.

**Tried.** Keeping every edit and deletion that a page of history lacks. The timeline's random test failed, since at one host a missing event is a withdrawn one. So only those from another host are kept.

**A host's failure** was also taken for an absence, so a 500 brought back a message that the host had withdrawn. Only "not found" and "catching up" now count.

After a reload the page knows only a room's last 50 events. Reactions, and what a ban has withdrawn, are [tb5b](tb5b-a-withdrawn-message-comes-back.md).
