# Browser tests

The app must be tested in a real browser against real nodes, on a new machine with two busy cores.

## How they run

Playwright for Java, from Maven's integration tests. So they are counted with the rest, and start nodes as the other process tests do.
Its bundled Node.js, 200 MB, is left out, since the build needs one anyway. The browser is the system's.

The nodes' radios meet in a perfect hall that a test can take one out of. Loss is the lab's business, and would only make these tests slow.
The name `hall.test` leads to loopback. A page there is no secure context, as on a gateway's Wi-Fi. On `127.0.0.1` it is one, which would hide a use of `crypto.subtle`.

From a fresh clone with an empty Maven repository, on two cores, the first 30 tests took 8 minutes.
Seven of them were run again with four busy loops on the same two cores, and passed. The demo took longest, at 146 s.

## What they found

- No jump in the timeline worked: Preact 11 gives a component its `ref` as a plain prop.
- The text being read moved by 28 pixels at every heal, when the reach line changed its height.
- After a ban the room was called "Unnamed room".
- A guest of the home server was told "Only on this gateway". The test had expected "Reached the home server" at once, and that was a wrong guess:
  the home server's own events also wait for a second holder. The app now says "Only on this server".

## Can they fail?

Ten defects were put into the app.

| Defect | Caught by |
| --- | --- |
| The login also carries the badge's secret | `OnboardingIT`, on the wire |
| The camera is left on | `OnboardingIT` |
| A notice is set as HTML | `HostileTextIT` |
| Each try has a new transaction id | `DeliveryIT`: "once" is there twice |
| A refused message is dropped | `DeliveryIT` |
| The mark never gets to the home server | `DeliveryIT` |
| The timeline is in order of arrival | `SplitIT` |
| Withdrawals are ignored | `ModerationIT` |
| No ring round the focus | `KeyboardIT` |
| The tour does not split the halls | `DemoPageIT` |

At first all ten were put in together, and the transaction id hid three others by failing their tests sooner. Those were run again without it.

The camera's defect showed one in the tests. Playwright's `waitForFunction` uses `eval` from its second look on, which the security policy forbids.
So it passes when the page is quick, and throws when it is slow. `Tab.awaitTrue` replaces it.
For the same reason `HostileTextIT` does not poll for a notice, which lasts six seconds. An observer records every state of the page.

## A click that was lost

`RoomsIT` once timed out on a busy machine, a few lines after it clicks "Browse rooms". Running that test 75 times on three busy cores did not bring it back.
So the windows for races were widened instead: every click was held for up to 500 ms, and the cables delayed each packet by up to 600 ms. Three of 54 tests then timed out, each on the line after a click.
In one, the first sync had moved "Browse rooms" down between the press and the release. In the other a reaction had moved a message's menu button. The third was not looked into. A browser drops such a click, and Playwright reports success.

That is a defect of the app, since a person with a mouse loses the click too. A pressed control now captures the pointer (`presses.ts`), and `RoomsIT` has the case with no luck in it. With the same delays all 58 tests then passed.
The first timeout left no record, so this is its likely cause, and not a proven one.

Two more races were closed on reading. A node may put off a promotion or a join while it catches up, and the app now tries again by itself. Notices last six seconds, so tests read a record of them.

## A join that a move cut short

`MovingIT` once waited in vain for the composer after "Join Hall", in a full run. Its log had nothing but the timeout.
Stopping the gateway for 4 s around that click gave the same timeout in 8 runs of 8. The page moved to the other gateway, as it should, but gave the join up with "Harbor cannot be reached just now", though it had just reached a host. This is the likely cause, and not a proven one.

- The app now makes a write again at the next host if the move came before the signature, and a join in any case. `aJoinThatAMoveCutsShortIsDoneAtTheNextGateway` has both moments.
- A stall of three seconds moves a page in any test with two hosts. Such tests ran at a lower priority than the summits' simulations, on the same cores, and so got about a sixth of a core for each thread. Tests with real processes now go before all simulations.
- A wait that runs out now says what each page showed, and which notices it had given.

## Stalls on purpose

One or two tests still failed in each full run, and different ones each time. So all were run with faults that cost no processor time:

- A script stops nodes and Chromium's renderers at random with `SIGSTOP`, for up to 0.9 or 1.5 s. In later passes it also stops the test's own JVM, Playwright and the rest of Chromium.
- A cable holds one packet in six for up to 300 ms.
- A page's timers of under a second are stretched up to fourfold.
- In one pass each use of IndexedDB may wait up to 120 ms. In another the test is slow: 300 ms before each action, and 5 s after each audit.

| Test | Cause | Mend |
| --- | --- | --- |
| `MovingIT`: a message never showed. 1 run of 12 | A stall had moved the page to the other gateway before the test split the halls. Any test with two hosts could fail so | `Tether`: other hosts refuse a page until the test has harmed its own |
| `OwnStateIT`: no unread badge | The test left the room before the timer of 150 ms that marks rows as read | `Chat.leave` |
| `LanguagesIT`: an erasure was refused | The cable was mended, but the page was still in its pause between tries | The test waits for news that shows the page to be back |
| `LanguagesIT`: the service worker. 5 runs of 60 | Chromium left the new worker waiting, despite `skipWaiting`. The copy was right | The test takes either worker, and the app opened under both |
| `BrowserStorageIT`: a logged error | Chromium fetched a page's icon after the tab had gone on to `about:blank`, and refused itself | `Tab` takes that for no misdeed |
| `SignOutIT`, found by reading | The storage was read once, while the page might still be deleting its databases | It waits for that |
| `StatusIT`, found by reading | Ben counts as here for ten seconds, in which an audit and a sign-in had to fit | He keeps the app open |

With stalls of up to 4.5 s, that test of `MovingIT` failed 2 runs of 12 without the tether, both times after a move, and none of 12 with it. Fifteen classes then passed with stalls of up to 3.5 s. The failed full run left no record of the page's host, so the move is its likely cause, and not a proven one.
The slow database and the slow test each ran against nearly every class, and broke none. Nor did stalls of nodes break a test in `role`, of which those with deadlines, a guest machine or a built release were left out.
Stretched timers broke `FileSendingIT` once, by the method's fault: at first only timers of up to 500 ms were stretched, so one of 300 ms came after one of 800.

Wrong guesses:

- The message that never showed looked like a race between a join and the stream. Reading the publisher found none, and the first failure that printed the page's notices said "Now connected through West".
- The worker's failure looked like two workers that prune one cache at once. A lock was nearly written. Printing the registration showed the cache to be right in all 60 runs.

Reading for what else moves a page found a defect of the app. It waits 15 to 30 s before it leaves a gateway that is cut off, but that wait ran from when the gateway had lost the internet. So in a venue that was offline, a link that dropped for ten seconds could move pages at once. The wait now starts again when the gateway gets worse.

To give pages more patience in tests was not chosen: it needs a switch in the app, and the tests of a silent host would then try other timers than users have. With the tether, browser tests no longer show that a page stays at a sound host. `roaming.test.ts` does, in virtual time.

Every failure of a browser test now begins with its line, and each page's host, notices and text. Its log also has the pages' last requests and what the nodes printed.
