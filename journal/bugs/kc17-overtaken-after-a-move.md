# KC17. A sender who moves has her next message shown before her last

- **Status:** fixed
- **Found by:** [the benchmarks](../overtaken-after-a-move.md), and then an outside test of servers as real processes, which showed that the app meets it too
- **Test:** `BrowserKeyTest.aMessageWaitsBehindItsSendersLastAtAHostThatCannotPlaceThat`, `BrowserKeyTest.butNotBehindOneThatTheBrowserHasGivenUp`, `MovingIT.whatAHostSpoiltIsSentAgainInItsPlaceAndShownOnce`, `roaming.test.ts`, `ReadingTest.aMessageMustNotComeFirstThoughItHasNoLink`
- **Cost:** availability. While her last message cannot be placed at her new host, her later ones in that room wait too. Her page says so, and **Send again** ends it. A new optional parameter, `chat.harbor.previous`

**How it showed.** Ana answered the last of 40 messages, and walked to a hall that was cut off. Her browser had only the nearest 16 of them, so her answer waited at the new host. Her next message was shown at once, and the answer was inserted before it when the line came back.

**Cause.** A draft linked to its device's last *placed* talk. One that was held and waited was passed over. The benchmarks' senders did not even upload their last message once a second server held it.

**Fix.** A draft links to the waiting talk (`WaitingTalk`), so that every node holds the later message back until it shows the earlier. The app names its last talk in each request, and first gives it to the host if another tab signed it elsewhere. For a client that names none, the host takes that device's last upload that had to wait. The benchmarks' senders bring their last talk in each room to a new host.
The guarantee has lost its exception, and the benchmarks count every overtaken message again.

| Option | |
| --- | --- |
| Carry all that the last message needs | It has no bound: a reply needs all the earlier talk of the one whom it answers |
| Only let the host choose the link | It would link to an event that the browser has given up, and that never shows |
| Only let the request name the link | Clients that follow the earlier description would go on overtaking themselves |
| Both | Chosen |

**What failed first.** An empty parameter was to mean "none", but the server reads an empty one as absent.
One test of the app asserted that "Three" was shown while "One" and "Two" waited. That was the bug, so it now asserts that all three wait.

**What remains.** A reply that cannot be signed yet, since the host lacks what it answers, still lets later messages go first, and then takes the place that was kept for it. Its writer is told so. The benchmarks still compare no two messages that have a limited timeline between them.
