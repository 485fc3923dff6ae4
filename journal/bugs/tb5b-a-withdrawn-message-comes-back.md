# tb5b. What a ban has withdrawn shows again at a host that lacks the ban

- **Status:** **open**
- **Found by:** reading, while fixing tb5
- **Test:** `openBugs.test.ts`, expected to fail
- **Cost:** none

**How it showed.** A page that moves to such a host shows the message again, and its banner if it is urgent. Others' reactions that the host lacks go. Both end when the host catches up.

**Cause.** The page is told that an event is withdrawn, but not by which event. So it cannot ask the next host whether it holds that one, as it does in [tb5](tb5-deleted-words-come-back.md). For reactions it could, but a poll has thousands, and each is a request.

**To try.** Name the withdrawing event in each verdict, and let one request ask about many events.
