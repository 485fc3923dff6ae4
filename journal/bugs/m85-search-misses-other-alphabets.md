# M85. Search missed words by their case or accents in several languages

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `SearchTest.doesSoInOtherLanguages`
- **Cost:** none measured

**How it showed.** "KAPI" did not find "Kapı", nor "HAUPTSTRASSE" "Hauptstraße", nor "lodz" "Łódź". An Arabic word was not found without its vowel signs. The space of a Japanese keyboard did not part two words.

**Cause.** Letters were lowered, which is not case folding. Only the accents of Latin, Greek and Cyrillic were dropped, and only ASCII spaces counted.

**Fix.** Each letter is folded through its capital, `ß` becomes `ss`, strokes and the vowel signs of Arabic and Hebrew are dropped, and any space parts words. `TextFoldingTest` had used Hebrew signs as marks that are kept, and now uses Thai ones. The tester's script passes.
