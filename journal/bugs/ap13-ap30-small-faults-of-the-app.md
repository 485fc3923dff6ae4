# ap13, ap30. Small faults of the screens

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `returning.test.ts`, `mentions.test.ts`, `SpeakersIT`, `FilesIT`
- **Cost:** none

| How it showed | Cause and fix |
| --- | --- |
| Opened offline, a direct conversation was titled "u6" | Only the names of those who had written were saved. The partner's is too |
| In a closed room, the unban said "They may join again" | It says that they may be invited |
| After an unban, what she had read said "Arrived late" | A ban takes the room off her screen, and all of it came back as news. The page now remembers those ids |
| A poll's seventh choice ran off the projector | Its letters shrink with the number of choices |
| Back, with a picture open, left the room | The picture is a step in the browser's history |
| A vote that was changed offline added "Your deletion" | The row says which vote is being taken back. It stays, since it is where she can cancel |
| A mention that was edited out still counted | An edit lists no ids, so those of the first wording stood. They now count only while the text has an `@` that names nobody else |
| "That is too long" stayed after the text was shortened | Typing clears it |

**What stays.** A mention that an edit adds goes by the present name (KB14). Listing its id would change the form of an edit.
