# ru1. A ban from the venue on a phone undid its subject's acts in the rooms that the phone lacked

- **Status:** fixed
- **Found by:** an outside test of the rules
- **Test:** `CutGuardTest.aPartialPhoneSendsToAServerWhatSpansRoomsThatItLacksEvenAfterARestart`
- **Cost:** on a phone that holds only its own rooms, an act on the whole venue needs a server among its neighbours, and is refused if its subject has something to lose in other rooms

**How it showed.** An organiser's phone banned a moderator from the venue. The abuser whom she had banned was back, with his deleted message, and her guests were out of her private room.

**Cause.** The cut was built from the rooms in the store, and the guard looked only at rooms with a window.

**Fix.** Such a phone signs only if a level server has named its tips and they are all placed here. Otherwise it sends the organiser to a server's page. Sync forgets at each start that a phone is partial, so the store now notes it.

**Considered.** To refuse always is simpler, but a plain spammer has done nothing to others, and an organiser with a phone must be able to ban him. To fetch the acts would mean fetching the past of each of their rooms.
