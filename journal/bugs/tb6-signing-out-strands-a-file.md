# tb6. Signing out stranded a file with no warning

- **Status:** fixed
- **Found by:** an outside test of the clients
- **Test:** `SignOutIT.theFormWarnsOfAFileThatIsOnlyInTheBrowser`
- **Cost:** none

**How it showed.** A file's message had been sent, and its upload had not got through. The form said "What you have sent stays", and readers could not get the file.

**Cause.** The form counted only messages.

**Fix.** It counts the files that the browser still answers for. They stay, and go at her next sign-in there.
