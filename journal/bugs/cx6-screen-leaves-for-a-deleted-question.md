# cx6. A screen went on showing a question that was deleted

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `watcher.test.ts`, "among hosts that are behind"; `ScreenTest.itNamesTheActThatTookAQuestionOff`
- **Cost:** A question that is approved again comes back half a second later

**How it showed.** A chair deleted the question that was up. The screen moved to a gateway that still had it, and showed it without end.

**Cause.** A deletion takes the item's marks with it, so the host's last decision went back, and the stale host seemed to be ahead.

**Fix.** The screen asks about the items that it shows, and any host that it asks names the deletion or the mark that has taken one off. Only a host that holds that act can bring the item back.

**What failed, and what is left.** The first fix took that word only from the screen's own host, and the outside test still failed. The screen may still move to the stale host, until the chair next decides something. Counting the deletion as a decision would mend that choice, but not a move after a failure. A question that was set aside, and is approved again at a host which lacks that mark, stays off until the mark arrives there.
