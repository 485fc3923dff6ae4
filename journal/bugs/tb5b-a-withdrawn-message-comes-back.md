# tb5b. What a ban has withdrawn shows again at a host that lacks the ban

- **Status:** fixed
- **Found by:** reading, while fixing tb5
- **Test:** `absent.test.ts`, `urgent.test.ts`, `WithdrawnByTest`
- **Cost:** one request every 30 s for each such act, and for up to 20 reactions

**How it showed.** A page that moves to such a host shows the message again, and its banner if it is urgent. Others' reactions that the host lacks go. Both end when the host catches up.

**Cause.** The page is told that an event is withdrawn, but not by which event. So it cannot ask the next host whether it holds that one, as it does in [tb5](tb5-deleted-words-come-back.md). For reactions it could, but a poll has thousands, and each is a request.

**Fix.** The page notes the last act that it had been told of when an event was withdrawn. After a move, the event stays withdrawn until the new host has restored it, or holds that act and counts it all the same. Reactions outlive a host as edits do, and the page asks about the last 20 that the host lacks.

To keep it withdrawn until a host calls it restored was simpler, but would hide for good what a ban had only overtaken.

**After a reload, and a ban from the venue (vc3).** The first fix forgot all this at a reload, and guessed the act from the room's own events. A sync now names the act, `/held` says whether a host holds one, and the page saves each room's last 200 withdrawals. For an urgent announcement `/urgent` names the act as its end, which the page already kept.

Asking the host for that end before showing anything was tried first. It failed `urgent.test.ts`, since a new alarm then waited for a host that did not answer.

**Its limit.** A page that never saw the withdrawal cannot know of it. If one sync has the effects of two acts, only the later is named.
