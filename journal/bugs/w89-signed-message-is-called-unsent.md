# W89. A message that the app called "Not sent" could be discarded, and be published all the same

- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `MovingIT.aSignedMessageThatIsRejectedIsNotCalledUnsent`
- **Cost:** such a message has no *Edit*

**How it showed.** A browser signed a message, and gave it to a gateway where its user was banned. The app said "Not sent", and she discarded it. The ban was overturned at the heal, and the message appeared.

**Cause.** A rejection of a signed event was shown like a refusal to draft one. But hosts store a signed event and pass it on, and its verdict can change.

**Fix.** Nothing can take a signed event back, so the app no longer offers to. The row says that the message was sent and is not shown, and that it will show if the reason ends. It has no *Edit*, which could show the text twice.

The tester's script stops at the new row, since it looks for *Discard*.
