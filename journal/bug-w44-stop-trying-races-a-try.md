# W44. A message that its writer had stopped and taken back could still be sent

- **Status:** partly fixed
- **Test:** `outbox.test.ts`: "an entry is not given up while a try is under way…"; expected to fail: "known issue: an entry is not given up while another tab's try…"
- **Cost:** "Stop trying" takes effect only when the try that is under way has been refused
- **Known issue:** With the app open in two tabs, a held-up message that is stopped and discarded in one may still be sent by the other, if that one reaches a host which takes it at that moment. It then shows in the room, and can be deleted.

**How it showed.** "Stop trying" marked an entry as not sent, and offered to edit or discard it, while a request for it was open. During a move that request waits for seconds, and then goes to a host that may take it.

**Cause.** Giving up did not look whether a try was under way.

**Fix.** It waits for that try's answer. The test failed before, and passes now. Tabs share no lock, so another tab's try is not seen. Left to try: have the signer look at the entry just before it logs the signature.
