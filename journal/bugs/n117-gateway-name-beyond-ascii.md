# N117. A gateway with a letter beyond ASCII in its name could not run under systemd, or without a locale

- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `VenueMakeTest.aServersFolderHasAnAsciiNameThatIsItsOwn`, `aServersFolderThatAnEarlierBuildNamedIsKeptUpInAnyLocale`
- **Cost:** Such a gateway's folder has a checksum in its name

**How it showed.** `gateways = Großer Saal` gave the folder `gateway-großer-saal`. systemd escapes that instance name, so the unit named a script that did not exist. Without a UTF-8 locale the script failed too, and `venue make` died before it wrote the badges.

**Cause.** The folder was named by the key under which the register knows the gateway, and that keeps every letter.

**Fix.** The folder's name is ASCII (`Holder.folderName`). The key is as it was, so every gateway keeps its badge.

**What is left.** A folder that an earlier build made is still kept up to date under a UTF-8 locale, since a server may run from it. Give its copy an ASCII name for systemd.

A folder that an earlier build made with such a name is kept under a UTF-8 locale. Under any other, `venue make` makes a second folder for that gateway, and updates only that one.

**That remainder is fixed.** Refusing to make the second folder was the first thought. But a path from a directory listing keeps its bytes under any locale, and only a path made from a string does not. So the older folder is found by the badge in it, and is kept up to date. Where a second one was made already, both are.
