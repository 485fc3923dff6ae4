# M58. Unsent messages in hundreds of rooms made a stock client's token too long for a request

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `StockGapTest.aClientWithUnsentMessagesInHundredsOfRoomsKeepsAShortTokenAndLosesItsMarksInTheEnd`, `StockGapTest.theLongestTokenFitsInARequestBesideTheLargestFilter`
- **Cost:** a request's line may be 12 KiB, not 8; a client that is due to read over 128 rooms again reads all of its rooms

**How it showed.** A bot posted in 500 rooms on a node that was alone, and the node restarted. Its token was 7,603 characters, so with a modest filter, or 50 more rooms, every sync would get 400.

**Cause.** [M40](m40-token-outgrows-a-request.md) bounded two lists of rooms in the token. The rooms with marks, and those to be read again, had no bound. And the id of the largest filter left only 2,600 characters for a token.

**Fix.** Beyond 64 rooms with marks, or 128 to be read, the token says "any room". The rooms with marks are then found again from the store. The line of a request has room for the largest filter beside the longest token.

**Review.** Both tests fail without the fix. The two bounds and their stand-in for any room were read, and no new run was made.
