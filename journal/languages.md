# Languages

**The problem.** A trial with browsers set to Japanese and Arabic changed only the times. The app had about 700 sentences in its sources, some 100 of them glued from parts, as in `${who} was banned` or a count with an `s`. The first download had 14 kB left under its limit of 150 kB.

All sizes are after gzip.

## The library

| Option | Why, or why not |
| --- | --- |
| Lingui | The first choice: macros, an extractor and PO files in one. Its present release needs Node.js 22, and Harbor builds on Debian 12's 18. Not tried |
| FormatJS's `intl-messageformat`, with its parser | 10.6 kB. The English could then stay in the sources as it is, but the budget is gone before any translation |
| **The same, with messages parsed by the build** | 2.8 kB. Plurals, numbers and lists are the browser's own `Intl`. It needs an extractor and an esbuild plugin of our own, which share their walk of the sources with the check for stray words |

## What names a message

Arabic, the largest catalogue, by zlib at level 9:

| Key | Catalogue | |
| --- | --- | --- |
| The English text | 20.7 kB | And the English stays in the script too |
| A hash of six letters | 15.9 kB | An old catalogue would still mostly work with a new script. The keys cannot be compressed, and are in the script again |
| **Its place in an array** | 11.0 kB | A catalogue of another release would put the wrong word on a button, so its name has a hash of all catalogues, and the script asks for that name |

Keeping the English in the script, as a fallback, was measured as the first step: the script was 119.5 kB against 113.6 kB, and an Arabic reader would fetch 10.3 kB on top. So English is a catalogue like any other. The price is one more request before the first screen, and a blank page while that fails. If the wanted language cannot be fetched, the one from last time is used.

With one file for each language, the first download in Arabic came to 149.2 kB. The words that only the later screens have now come with those, which gains 2.5 kB.

One script for each language would have needed no loader, and could not be half there. But the host would have to choose by a header and a cookie, and the build would compress the script eight times. It was not built.

**What went wrong:** the app took a sign-in token from the address when it first drew, which was now after the page's `load`. The demo and the Android app lead a page on to a room at that moment, so the token was gone. `DemoPageIT` showed it, and the address is read at once again.

## Direction

- Every value in a message is isolated, but only if the page or the value runs from the right. Isolating always would put invisible characters into each English label, where they break searching and matching for no gain.
- **Logical properties follow the element's direction, and not the page's.** A heading with `dir="auto"` and a Latin name got its padding on the wrong side. So such elements take `var(--start)`, or the same margin on both sides.
- A Latin topic in an Arabic line lost its beginning to the ellipsis. It now has a box of its own.
- An empty field with `dir="auto"` runs from the left, and so did its Arabic hint.

## Measuring what is cut off

`LanguagesIT` walks through some 40 screens at 360 pixels, and compares each text's box with every box that clips it. It found the programme's filters, the directory's second line and two names of rooms. **The pictures showed two faults that it had missed:** German buttons that left the page with their words still inside it, and a list's arrow that is wider than guessed. It checks both now. It does not reach the states that need a split or a ban, such as folded messages.

The check for words outside the catalogue is a heuristic. Its first form missed "I report a message.", which has no two longer words in a row.

## Errors

The node's English sentences are more exact than its codes: `M_FORBIDDEN` has dozens of reasons. A code for each would have touched every refusal in the API. So English keeps the node's sentence, other languages have one for each code and verdict, and the general codes add the English in brackets.

## Announcements in several languages

| Option | |
| --- | --- |
| One message for each language, tied by a new pin | A split could deliver one without the others, and a correction would have to replace several. The register and its vectors would change |
| A new field of the event | A new form on the wire, and stock clients would show one language |
| **Labels in the one text** | No change to events, the register or sync. Stock clients, and readers whose language is missing, see every version. The rule is written twice, in Java and TypeScript, against one set of vectors |

A push is cut at 200 letters, so the version is picked before it is cut.

## Paper

A badge has 30 mm beside its code. The sentence on mobile data fits only with the type at 7.5 points, down from 9, and there is no room for a second language. So a badge has the venue's first language, and the sign has all. A language for each person, from the ticket shop's export, was not built.
