# ui4. A later ban withdraws talk that an unmute had pardoned

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.whatAnUnmuteHasPardonedOutlastsALaterBan`
- **Cost:** a search for withdrawn talk resolves the room up to four more times for one author

**How it showed.** Sam was muted in one cut-off hall, said five things at the home server, and was unmuted. They showed once that hall was back. A ban from another cut-off hall then withdrew them, and no moderator was offered any.

**Cause.** A pardon yields to a ban, so the server must list the talk again. `WithdrawnTalk.wasAllowedBefore` left out every act that is later than the talk, and so the unmute with the ban.

**Fix.** It also asks whether the author could post just before each of the next four acts against him. The server then lists the talk again, and moderators are offered it. Talk from under a ban is still left out ([ap50](ap50-unban-publishes-abuse.md)).

**Considered.** Going by whether a pardon had been signed is simpler. But the outcome would depend on which hall came back first.
