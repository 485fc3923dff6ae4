# gu2. One nested push subscription silences the alarms, and stops the home server

- **Status:** fixed
- **Found by:** an outside test of the guards and bad input
- **Test:** `NotifierTest.noSettingsThatAreTakenKeepAnAlarmFromSomeoneElse`, `NotifierTest.aStoredSubscriptionThatCannotBeReadIsSkippedAndCanBeRenewed`, `ReadersTest.aNodeOutlivesATaskThatThrowsAndRefusesANoteThatCannotBeMade`
- **Cost:** a revoked or banned device cannot subscribe

**How it showed.** `PUT /push` took settings with an unknown field 31 deep. Nobody with a higher number then got an urgent push, and with 200 subscribers before her the home server exited at each alarm. It outlasted restarts.

**Cause.** The settings were stored as they came, one level deeper, where the parser refuses them. The first 200 users were told in a listener, which is guarded, and the others in `Node.tell`, which was not. The change of a note ran unguarded too, within the commit.

**Fix.** A subscription is a record of checked fields, and only those are stored. A note that cannot be read is logged and taken for empty. `Node.tell` now runs every task under the guard of `Readers`, and so do the codec and the change of each note, and the work for each user of one push.

**What was not guarded, on purpose.** A link's input changes the state of sync, and a service that is set up before the start must not be missing in silence. A fault in either still stops the node (`Node.tellUnguarded`). The first form guarded those too, and a set-up that failed would then have left the node's own thread waiting for it for ever.
