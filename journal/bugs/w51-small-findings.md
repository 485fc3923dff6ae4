# W51. A private window gave no warning, an old key file was called lost, and an adapter that was switched off and on did not scan again

- **Status:** fixed
- **Found by:** a developer, while working on other bugs
- **Test:** `MovingIT.aReplyToWhatTheNextGatewayLacksGoesAfterTheHealWithNoTap`, `VaultTest.aKeyFileOfTheFirstEventFormatIsCalledTooOldAndNotLost`, `BluezIT.theRadioKeepsToTheVectorsAndReachesAnOldPhoneOverGatt`
- **Cost:** the warning about private windows is shown in every window, while a message is held up

**How it showed.** All three were found by reading the code.

**Cause and fix.**

- **A private window** throws its storage away when it is closed, with every message that is "Only in this browser". Browsers take care that no page can tell that it is in one. So the app says what closing such a window would cost, whenever a guest's message is held up.
- **A key file of event format 1** failed to decode, and any such failure meant "This phone has lost its key. Your messages are kept". They are not: this version cannot read them. The phone now says so, offers to scan the badge, and does not keep trying.
- **BlueZ** ends a scan when the adapter is switched off. Harbor looked at the adapter every 2 s, so it missed a quicker change, and believed that it still scanned. It now listens for the signal, and starts its session anew.
