# W13. A backdated edit was hidden from the app, but shown by the node and the export

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `session.test.ts`: "an edit counts even if a false clock puts it before its message"
- **Cost:** none measured

**How it showed.** The node said "abuse", and the moderator's app "harmless".

**Cause.** The app folded events in one pass, and skipped an edit that came before its target.

**Fix.** It folds in two passes, counts edits that lie before what is shown, and uses the edit that the node bundles if that is not loaded. The reproduction passed when it was run again.

**Review.** The change was read, and no fault found. A test fails when the fix's key line is taken out. No new attack was run.
