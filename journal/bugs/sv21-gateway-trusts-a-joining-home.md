# sv21. A gateway forgot that it was behind once it dialled a home server that was behind too

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `CutGuardTest.aGatewayIsNotMadeLevelByAHomeServerThatIsBehindToo`
- **Cost:** a new extension of frames, sent only while a home server is not level. Its gateways and phones say that they are catching up for that time

**How it showed.** A gateway that lacked 361 events had its connection reset, dialled a home server that had just restarted, and signed a ban. About 180 of 200 messages were withdrawn.

**Cause.** A sweep of any home server ended the lag, though that server lacked the same events.

**Fix.** A home server that is joining or behind says so on each stream, before any digest. A lag from an earlier stream then stands. The poll of [sv1](sv1-ban-at-a-home-that-is-behind.md) also reaches the other home server through it.

**Considered.** A server that joins could take no streams. But one that has lost its disk may have only its gateways to get the history from.
