# cx10. A chair's second tap cancelled her first

- **Status:** fixed
- **Found by:** an outside test of the clients, and one of the app (aq20)
- **Test:** `outbox.test.ts`, "however often ballots and decisions are repeated"
- **Cost:** A decision that is repeated after another one is sent twice

**How it showed.** With no Wi-Fi, a chair tapped "Set aside" and "Close the poll" twice each. When she was back, the question was up and the poll was open.

**Cause.** `Outbox.add` took any reaction that equalled a waiting one for a change of mind, and cancelled that.

**Fix.** The outbox cancels nothing by itself. `toggleReaction`, which is the only toggle, does. A reaction is dropped as a repeat only if its twin is the last entry of its room.

**What failed, and what is left.** Dropping every reaction that has a waiting twin would lose the last of "Put up A, put up B, put up A", and of the votes A, B, A, since the last one counts. The list still offers a button whose mark is waiting, beside "Not sent yet".
