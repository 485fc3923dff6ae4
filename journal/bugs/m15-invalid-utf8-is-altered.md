# M15. Invalid UTF-8 is confirmed and altered

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `TextEncodingTest`
- **Cost:** a body or a path that is not UTF-8 now gets 400

**How it showed.** A script that sent Latin-1 had U+FFFD signed for good. Two transaction ids that differed only in such bytes counted as one, so the second message was confirmed and never sent.

**Cause.** `Json.parse` and `Routes` decoded leniently.

**Fix.** Both decode strictly, and refuse. The reproduction passes.

**Review.** The test was seen to fail on the old code, and a reading of the fix found no fault.
