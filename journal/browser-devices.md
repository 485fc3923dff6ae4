# A browser as a device

## The problem
A browser's device used to live on the gateway where it signed in. When that gateway died, the page could not move. At another host the badge made a second device,
so a message whose answer was lost could be stored twice, or appear after newer ones when the first gateway came back.

## Options
All but the last were ruled out on paper.

| Option | Why not, or why |
| --- | --- |
| Hosted devices, with sessions copied through the mesh | Two hosts that are cut off from each other cannot agree which of them stored a transaction id |
| Hosted devices, and an id in the event by which readers drop repeats | Every message grows, and two devices' chains have no order between them |
| The browser composes events itself | It needs the room's rules and graph: 142 kB, of a budget of 150 |
| **The browser keeps the key; a host drafts, and the browser signs** | Chosen. A message is one string of bytes, so giving it to two hosts is harmless. It costs a second round trip |

## The parts
**Every endpoint works unchanged.** The host suspends a request where it would sign, and answers with the draft. Repeating the whole request with the signature attached was the first idea,
but creating a room is several events, and a repeated kick finds that its subject has already gone.

**One signature for each message.** Two tabs get two different drafts. Web Locks do not exist over plain HTTP, and `localStorage` has no compare-and-set. An IndexedDB transaction is the lock:
the first signature under an outbox entry's id wins, and both tabs upload that one.

**Order.** The new host may lack the previous message, or something that it needs. Waiting for it would block the user for as long as the old host is down. So the browser uploads what it has,
and names a least time for the next draft. At worst the chain forks, which is allowed, and the order still holds.

**Moving by calling another origin,** and not by going there. A page that navigated would leave its outbox behind, or have a copy of it at two origins.
The price is that over plain HTTP a reload still needs the first host. The browser's cache covers links and bookmarks.

**A probe, and not a shorter long poll.** A poll makes the node work out a sync. The probe is answered on the connection's thread, and also tells a page that its name now leads to another machine.

## Evidence
`RoamingIT`, with real Chromium and real gateways. `BrowserKeyTest` has the order at a host that lacks the previous event.

One run of 200 random kills (seed 1, 19 minutes, on a busy machine) had two tabs, two gateways and 789 messages. None was lost, doubled or out of order on either gateway.
From a kill to the next message stored elsewhere took 1.6 s at the median, and 6.8 s at most. The slow ones are the gateways that fell silent, which only the probe notices.

**Not done.** The browser does not check a draft against what it asked for. The host that serves the script could undo any check, but another host could not, so it would be worth having.
