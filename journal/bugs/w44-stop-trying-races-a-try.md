# W44. A message that its writer had stopped and taken back could still be sent

- **Status:** fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `outbox.test.ts`: "an entry is not given up while a try is under way…", "…while another tab's try is under way"; `roaming.test.ts`: "what is stopped in one tab is signed in no other…"
- **Cost:** "Stop trying" takes effect only when the tries that are under way have been refused, or a minute after the tab that made one was closed

**How it showed.** "Stop trying" marked an entry as not sent, and offered to edit or discard it, while a request for it was open, in the same tab or another. During a move that request waits for seconds, and then goes to a host that may take it.

**Cause.** Giving up did not look whether a try was under way.

**Fix.** Each tab notes its try in the storage that tabs share. An entry that is to be stopped gets no further try while one is open, and is called "Not sent" only once none is. That storage is not a lock, so a browser with its own key has a second guard. Before an entry is called "Not sent", for any reason, a note is put into the log of signed events under the entry's name. The log keeps the first record of each name, in one transaction, so either the note is there and no tab can sign the entry, or it is signed and goes out. "Try again" removes the note. The tests failed before, and pass now.

**Review.** By reading only: no order of two tabs, a kill and a full store was found in which an entry is called "Not sent" and is signed.
