# CN9 (FI3, ST5). One silent push service held up all the others

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `NotifierTest.aSilentServiceHoldsUpNoOther`
- **Cost:** up to 256 threads for each service while it is busy, where there were 128 in all

**How it showed.** With 600 browsers at a silent service, an urgent push through a healthy one took 135 s.

**Cause and fix.** One pool of blocking threads served all. Each service now has one for alarms and one for the rest. The pools go by service and not by host, since a client can make up any number of hosts under Apple's and Microsoft's domains.
