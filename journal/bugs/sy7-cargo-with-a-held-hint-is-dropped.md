# sy7. A server called cargo delivered if it held another event with the same hint

- **Status:** fixed
- **Found by:** an outside test of the core on phones
- **Test:** `CarriedTwinTest`
- **Cost:** a new item in frames. Such a message arrives up to a minute and a half later than others

**How it showed.** A stranger had given the receipt for a lost gateway's message. The home server held another event with the same first four bytes, and the message never arrived.

**Cause.** Offers, their answers and the questions for receipts all go by hints. So did the last resort, in which a node fetched an event after six questions in vain.

**Fix.** A signed receipt is checked against the whole id, so the twin's ends no duty. The carrier then sends a plea, which names the event by eight bytes, and each node on the way fetches it unless it holds that very event. The old last resort is gone.

**What was weighed.** Offers of eight bytes would double their air for one case in 4,300.
