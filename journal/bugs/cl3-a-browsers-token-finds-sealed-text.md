# cl3. A browser's token alone found out sealed text

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `SignInKeysTest.aBrowsersTokenFindsNoSealedTextBySearch`, `aBrowsersTokenFindsNoSealedTextByAPushRule`
- **Cost:** a sealed room's unread count is made anew when another sign-in of the same user asks for it

**How it showed.** Ana had a hosted device. The token of her browser searched for `code0`, `code1` and so on, and the hits spelt a sealed message.

**Cause.** A view of a room took its key by the user. Only the last step, which writes the JSON, left the text out for a browser.

**Fix.** A view is made for a `Reader`, which names the session's device, and none for a browser. The same mistake was in the unread counts: a push rule with a guessed word made the count of highlights rise. Those are now counted for the sign-in.
