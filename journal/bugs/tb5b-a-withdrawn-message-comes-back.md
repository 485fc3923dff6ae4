# tb5b. What a ban has withdrawn shows again at a host that lacks the ban

- **Status:** partly fixed
- **Found by:** reading, while fixing tb5
- **Test:** `absent.test.ts`; after a reload, `openBugs.test.ts`, expected to fail
- **Cost:** one request every 30 s for each such act, and for up to 20 reactions
- **Known issue:** after a reload at a gateway that has not heard of a ban, a page shows again what the ban withdrew.

**How it showed.** A page that moves to such a host shows the message again, and its banner if it is urgent. Others' reactions that the host lacks go. Both end when the host catches up.

**Cause.** The page is told that an event is withdrawn, but not by which event. So it cannot ask the next host whether it holds that one, as it does in [tb5](tb5-deleted-words-come-back.md). For reactions it could, but a poll has thousands, and each is a request.

**Fix.** The page notes the last act that it had been told of when an event was withdrawn. After a move, the event stays withdrawn until the new host has restored it, or holds that act and counts it all the same. Reactions outlive a host as edits do, and the page asks about the last 20 that the host lacks.

To keep it withdrawn until a host calls it restored was simpler, but would hide for good what a ban had only overtaken.

**What is left.** A reload forgets what was withdrawn. So does an urgent banner that the page reads from the host, because its message is not loaded. If the withdrawing act is not the last that the page was told of, it believes a host that holds that one.
