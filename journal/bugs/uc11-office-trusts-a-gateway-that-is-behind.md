# uc11. `venue revoke` trusted an office whose only company was a gateway that was behind

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `CutGuardTest.norDoesAGatewayThatIsBehind`
- **Cost:** a gateway with no line asks its online neighbours, or else one, every 10 s

**How it showed.** The office had no line, and heard a hall's gateway that was full or catching up. A revocation from its history withdrew 20 of 21 delivered messages.

**Cause.** Only a home server told others that it was behind. Hearing any server was taken for being in touch.

**Fix.** A gateway with no line is in touch only while a neighbouring server answers that it is level. One with no line itself passes on the doubt of an online neighbour. It passes on no other's, or two gateways could keep each other in doubt for good.
