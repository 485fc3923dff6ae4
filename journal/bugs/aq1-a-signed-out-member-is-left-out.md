# aq1. A message to someone who had signed out could never be read

- **Status:** fixed
- **Found by:** an outside test of the app's screens
- **Test:** `OwedKeysTest`, `OwedKeysIT`
- **Cost:** a share names each member who has no device, in a byte or two. A copy of her badge that signs in first reads what was written while she had none. A page that has written for her asks its host every 10 s until she has one

**How it showed.** Karl signed out of his only browser, and Ana wrote to him. Her message was marked "Reached the home server". He signed in again, and it was "not encrypted for this device" for good.

**Cause.** An epoch was owed only to those who were invited, and only to the devices that had signed their joins. Karl had joined, and that device was gone. No sync tells of a new device, so a page that showed another room would not have heard of his either.

**Fix.** A member with no device is among an audience's `invited`, so the mark and the note are those for someone who has not signed in. If no device that signed her joins is left, any holder grants the epoch to her present devices, unless any device that she has ever had was given it. That also covers the room's creator, who signs no join, and an invitee who signs out before her key has come.

**What would have failed.** A writer trusts no other's grant, and repeats it. Applied to "her present devices", that gives a second sign-in what the first had read. So a writer repeats the grant only to the device that had it.

**What is left.** A writer beyond a split has not heard of the sign-out, and seals to the dead device. A sign-out has no time, so that cannot be told from talk that the device read before it went. It is the same gap as [aq5](aq5-a-device-beyond-a-split.md).
