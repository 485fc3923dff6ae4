# uh5. A restored home server alerted people again to what it had pushed since its backup

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `worker.test.ts`, `NotifierTest.onlyARepeatOfAPushHasItsIdAndEdition`
- **Cost:** up to 150 bytes more in a push. A browser keeps the ids of its last 500

**How it showed.** A home server was restored, and caught up from a gateway. An announcement and a mention from after the backup were pushed a second time.

**Cause.** What was pushed is lost with the disk. The server cannot tell such an event from one that was written while it was down, and never pushed.

**Fix.** The browser can. Each push names its event and its edition, and the service worker remembers the last edition that it has shown of each. The repeat is still sent, and alerts nobody. Browsers demand a notification for each push, so the worker shows a silent one and closes it at once. That has not been tried on a real phone.

| Option | Why not |
| --- | --- |
| Push nothing that comes during the catch-up | It drops the mentions of the whole outage |
| Have gateways say which events had reached home | An alarm that had reached home may still have waited for its push service |
| Remember every edition | An alarm whose correction is deleted must show its first words again |
