# re5. A message was shown before its sender's earlier ones, which were only slow

- **Status:** partly fixed
- **Found by:** an outside check of a cluster under faults, once
- **Test:** `SlowLinkTest`; the limit: `ifNobodyInReachHasItLaterTalkShowsFirstAndTheOrderEndsRight`
- **Cost:** up to eight requests on each link, and six sweeps of the room, before a release

**How it showed.** A gateway showed the last of a phone's four messages, and an answer to it, 27 s before the other three. A neighbour had held all four for over a minute.

**Cause.** A server releases a message from its link after a minute, if another person's talk waits on it. It only waited for that minute. If the first request for the link was given up, nothing asked again, since a gateway does not sweep a partial phone's store.
The run was not repeated. The test shows the same order in virtual time, with comparisons and cargo held back.

**Fix.** For the last 40 s of the wait, the server asks a neighbour on each link for what is missing, every 5 s.
A stranger cannot answer that. So for the last 30 s the server also sweeps the room, by way of whoever brought the answer, whose author must hold the link (`LinkSearch`).

**What is left.** If nobody in reach holds the link, or the channel is full for all that time, the message is still released, and the earlier ones come later. Otherwise one lost or made-up link would silence whoever answered.
