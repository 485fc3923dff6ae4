# What a page says after it has lost its host

Four things that the app showed or promised were true only at the first host. Each was seen in Chromium against real processes, and `LostHostIT` now holds each.

| Fault | Cause | Chosen | Not chosen |
| --- | --- | --- | --- |
| "Left this gateway" stayed for good, and once went back | A node follows only the events that came in through it. The page stored a mark only once it was safe | The page stores each step at once. A host with a way home is asked about the rest, after 4 s and then ever more rarely, and looks them up in the home server's receipts | Having the second host adopt each event as its own. It would count them among its own unsent ones, and seek receipts that it has |
| A message that was read vanished with its gateway | The page deleted whatever its host could not explain | It stays, with its edits and its deletion, labelled "Not on this gateway yet", also after a reload. The host is asked again every 5 s while it is on the screen, in case it arrives withdrawn | Carrying its bytes to the next host. A sync has no signed bytes, and they would add 128 bytes to each event for every reader |
| The first host's token outlived a sign-out | Only the host in use was told | The device signs the word `logout`, which ends all its sessions at any host. The page keeps that until each host has answered | Keeping the tokens until each could be ended. That leaves secrets in a browser that has signed out, and misses those of closed tabs |
| A lost database was called a full one | Every failed write had one message | An `UnknownError` on opening is told apart, and a reload is offered. It goes by way of another address, so the cached app opens even if its origin is down | Retrying, which others report to fail until a reload |

**The signing library** is now `@noble/curves`, which has been audited, in place of `@noble/ed25519`, whose current version has not. With it and the changes above, the app's script grew from 75.8 kB to 84.0 kB with gzip.

**Old browsers.** The build named Safari 14.1 and Firefox 78, which have no `<dialog>`. Every iPhone that runs iOS 14 can run 15.4, so the app now tells such a browser to update, and has no polyfill.
