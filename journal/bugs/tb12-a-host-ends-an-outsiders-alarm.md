# tb12. A host that was behind ended the alarm of someone who had left the announcements

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `urgent.test.ts`
- **Cost:** none

**How it showed.** Her banner went when her page moved to a gateway that lacked it.

**Cause.** The guard against such a host was written only in the members' way of reading.

**Fix.** Both ways now give the host's word to one function, which weighs it against what the page has shown.
