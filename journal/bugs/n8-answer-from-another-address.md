# N8. A gateway that is asked at its second address is never reached

- **Status:** fixed
- **Found by:** the outside review that made the list of bugs
- **Test:** `NeighbourhoodTest.aGatewayThatIsAskedAtItsSecondAddressAndAnswersFromItsFirstIsAPeer`
- **Cost:** none measured

**How it showed.** The badges held the second address of the gateway's machine, and the Wi-Fi passed no multicast. The phone's message never arrived.

**Cause.** The system answers from the machine's first address, and the phone looked the cookie and the contact up by the source.

**Fix.** An answer that echoes the cookie of a configured address is from that node, wherever it comes from. Its source is then read as the configured address. `venue check` matches answers by their echo too. The reproduction passes.
