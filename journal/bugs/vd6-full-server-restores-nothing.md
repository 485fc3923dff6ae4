# vd6. A server that took a revocation while it was full never restored the lost badge's talk

- **Status:** fixed
- **Found by:** an outside test of the servers
- **Test:** `RestoringWhenFullTest`
- **Cost:** a few notes come out of the store's reserve

**How it showed.** Five messages that the home server had in time stayed withdrawn, even when it had room again.

**Cause.** [A full node](sv19-full-server-erases-nothing.md) stores revocations in a group of its own, which only the eraser saw. Each duty is shown an event only once.

**Fix.** Every duty sees that group if it has stored anything, and signs nothing then.
