# aq19. A vote that came after the close vanished with no word

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `polls.test.ts`, "whoever's last ballot is ordered after the closing is told so"
- **Cost:** none

**How it showed.** A phone was briefly offline when its owner voted, and the poll closed meanwhile. Her tick was gone, though the guides said that such a vote counts.

**Cause.** A ballot gets its place in the order when a host drafts it. A closed poll showed only what was counted.

**Fix.** A closed poll says "Your last vote came too late to count" if her last ballot is not the one in the result. The guides now say that a vote counts once it has been sent.

**What failed, and what is left.** The vote itself still does not count. Keeping its place from the tap would date it at the last event that she had seen, so a phone that was offline could vote long after the close.
