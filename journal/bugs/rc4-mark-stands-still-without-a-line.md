# rc4. A gateway with no line never said "reached home" of a message that came in elsewhere

- **Status:** fixed
- **Found by:** an outside test that checked a record of clients' requests
- **Test:** `CustodyTest.aGatewayWithNoLineLearnsThatAMessageWhichCameInElsewhereIsAtHome`
- **Cost:** one row in the store, and one question for a receipt, for each message whose browser moves before its mark has come

**How it showed.** A browser wrote at the home server, and moved to a gateway that was joined to it only by a phone. Both servers held the message, and the gateway said for good that it had only left its device.

**Cause.** A gateway learns what the home server holds of other nodes' events from its own stream, and it had none.

**Fix.** A message that a browser gives it again, and that is not known to be at the home server, is followed like its own. Its receipt is then sought through the phones.

**What was weighed.** Reading the whole store without a stream would have asked for a receipt for every event, over somebody's mobile data.
