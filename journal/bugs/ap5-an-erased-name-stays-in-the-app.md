# ap5. An erased person's name stayed in the app

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `ErasureIT.anErasedPersonLeavesTheBlockedListASearchAndAPrivateRoom`, and `UpgradedBrowserIT` for a list that has names
- **Cost:** with no host in reach, the Blocked list shows badge numbers. An open search starts again when one of its senders leaves the room

**How it showed.** The Blocked list kept her name, and so did the host's copy of it. An open search kept her messages.

**Cause.** Both kept copies that no erasure reached.

**Fix.** The list has no names, and asks for them when it is shown. The app takes them out of a list of an earlier release, in the browser and at each host that it comes to. A search runs again once a sender is no longer a member.

**What was weighed.** Replacing the name on hearing of the erasure would miss every host to which the browser never returns.
