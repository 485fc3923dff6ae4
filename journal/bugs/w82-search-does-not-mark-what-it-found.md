# W82. The app did not mark some words that a search had found

- **Status:** fixed
- **Found by:** a developer, by reading the code
- **Test:** `search.test.ts`
- **Cost:** none measured

**How it showed.** A search for "lodz" found a message with "Łódź", but nothing in the result was marked. The excerpt of a long message then began at its start, and could lack the word. The list of members did not find such a name at all.

**Cause.** The fix of [M85](m85-search-misses-other-alphabets.md) changed how the node folds text, and the app has a folding of its own.

**Fix.** The app folds as the node does: through capitals, and without strokes or the vowel signs of Arabic and Hebrew.
