# cx15. A refused block passes for a stored one

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `OwnRecordTest.aBlockIsTakenWhenHerSettingsAreFullAndNoChoicePushesOutAnother`, `choices.test.ts`
- **Cost:** a choice beyond 96 KiB is refused, where it pushed out the oldest

**How it showed.** With her settings full, a block got 413. The page said nothing, and never sent it again.

**Cause.** The ignore list, which the node derives, counted against the settings. The page took any final refusal for a success.

**Fix.** That list no longer counts. The page halves a request that is too large or ill formed, so that one entry holds up no other. It says what is still refused, and tries that again with her next choice or at another host.

**The same mistake on the node.** Choices beyond their bound were confirmed, and pushed out the oldest block in silence. That write is now refused.
