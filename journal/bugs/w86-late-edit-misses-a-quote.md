# W86. A pin or a quote kept the old text of a message that was edited or deleted across a split

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `ModerationIT.andItChangesWhenAnEditComesLate`
- **Cost:** none measured

**How it showed.** In Chromium, in a room of 1,000 messages. A pinned message was edited on the other side of a split. After the heal the pin and every quote showed the old text, until a reload.

**Cause.** A message that is not loaded is fetched again when an edit or a deletion of it comes. Only those in the loaded part of the history were counted, and a late one is ordered before that.

**Fix.** All that the timeline holds is counted, and so is an edit that is itself deleted or withdrawn.
