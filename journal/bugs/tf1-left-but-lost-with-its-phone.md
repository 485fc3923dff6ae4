# tf1. A message that had left was lost with its phone, since only a lost gateway had its past

- **Status:** fixed
- **Found by:** an outside test of the fix for dg2, on real processes
- **Test:** `StrangersReceiptsTest.itAlsoBringsWhatOnlyALostGatewayHad`
- **Cost:** while no home server is in reach, each stranger that gives a receipt is handed all that the author has said in the room since then

**How it showed.** A phone joined and said 20 things at a gateway with no line, which then died. It said one more beside a stranger, and was lost once that had left. None of the 21 arrived.

**Cause.** [Deposits](dg2-receipt-copies-the-room.md) brought this in. One gateway's word had ended the cargo, so the author's own join and talk went only as the eight spare events.

**Fix.** An own event is deposited until a home server has signed for it. Other people's events that a reply needs still rest on a gateway's word, beyond those eight.
