# ot6, ot7, ot8, fk4. `harbor install` left broken or foreign files, and reported success

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `InstallFilesTest`
- **Cost:** one more start of Java in an installation. A rehearsal's folder must be moved away before the real venue is installed

**How it showed.** A power cut soon after an installation left empty files (ot6), and a full disk left one cut short (ot7). A second installation mended neither. A folder that was older than the installed one changed nothing (ot8), and another venue's overwrote a running node's badge and certificate (fk4).

**Cause.** `tar --keep-newer-files` unpacked over the live files. A date stood for "this file is right", and nothing was synced or compared.

**Fix.** The script unpacks beside the live folder. `InstallFilesCommand` then compares the badge with the data's own key, syncs every file, and renames each into place, with `start` last. It is in Java because a badge's identity and a certificate's names are read there already. Dates no longer count. The server's certificate stays only if it loads, ends later and has all the new one's names.

**What is left.** The renames are not one step. A power cut between them leaves whole files of two runs for one badge. Only a certificate and its key can then disagree, and a second installation mends that.
