# CN11 (FI6). A mention by name was not pushed

- **Status:** fixed
- **Found by:** an outside test of clients and push
- **Test:** `NotifierTest.anAlarmThatComesLateWithItsEndIsNotPushed`, whose mentions are by name
- **Cost:** a message that lists nobody and has an `@` is read once for each subscribed member

**How it showed.** A bot's "@Ana your talk starts" was counted as a highlight, and not pushed.

**Cause and fix.** The home server read only the listed ids. It and Android now both call `Mentions.areFor`. As in the app, `@room` notifies nobody.
