# ap50. An unban published what was written during the ban

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `KeepTest.anUnbanDoesNotPublishWhatWasWrittenDuringTheBan`
- **Cost:** what someone wrote in good faith, in a hall that had not heard of a mistaken ban, needs a moderator to restore it by its id

**How it showed.** A banned user wrote abuse in a hall that was cut off. The dialog of the unban said that it would stay withdrawn, and it was published, on the projector too.

**Cause.** A server restored all withdrawn talk of anyone who could post again.

**Fix.** It leaves out talk that was written, or that it first had, between a ban and its unban. The dialog now says exactly that.

**Considered.** To restore nothing at an unban is simpler, but drops what was said before the ban and met no server, and what is said after the unban by a device that has heard of neither. A modified client can date its talk outside the ban, but by then it may post anyway.
