# Pictures and files

**The problem.** A photo is a thousand times a message. It must not enter the history, whose every byte may cross Bluetooth, yet it has to be private where its message is, be erased with it, count against a quota, and arrive with the internet down.

## What names a file

| Option | Why not |
| --- | --- |
| Pieces as events | They would spend the badge's allowance, and every member would be behind until they had all come |
| A hash inside the body, which a sealed room hides | A server could not tell whose file it holds, or when to erase it. Told so by the uploader, it would let anyone charge junk to another's message |
| **The hash and the size ahead of the body, in the clear** | Chosen. The author's signature then covers what servers check, count and erase. Carriers learn the size, which they would from carrying it |

**Every file is encrypted, in public rooms too.** That removes the cases. A stock client uploads before the node knows for which room, and needs no second path. A relay's cache is never readable without the message, so erasing the message ends every copy.

**A pin is an empty file whose name says everything,** so there is no table, no migration and no difference between SQLite and PostgreSQL.

## How it travels

Servers could have fetched from each other by HTTP, but phones serve only loopback and Bluetooth has no HTTP, so that would have been a second mechanism. One small protocol on the lanes serves every link.
The pull's tree leads to keepers of a room, who need not have a file. So holders are found by an expanding ring search.

A relay passes blocks on as they come, unchecked. Storing and checking at each hop would name a liar exactly, but triples the wait at three hops, and the asker could not tell a slow relay from a stuck one.

## Measured

- On a busy machine a photo of 5.9 MB became 302 kB in 1.5 s, and showed at a second gateway's browser 3.4 s after Send. Three of those seconds were the lane's first guess of 100 kB/s for Wi-Fi. Sending around the pacer was not tried, since a hall's requests would then add up ahead of talk.
- 100 kB through a stranger, on broadcasts that lose a tenth, took 41 to 152 s on 40 seeds, since one lost frame fails a search and the next ring waits longer. With each seek and answer sent twice it takes 42 to 68 s.
- `FilesTest` holds the p90 of talk to within half a second while a file fills the same Bluetooth radio. A hall in which hundreds fetch at once has not been simulated.

## Polls

A poll is a message of a certain shape, and a vote is a reaction. A body of its own would have needed a codec in two languages, and shown stock clients nothing that they could vote on.

## What a second look found

Each was seen in Chromium against real processes, and now has a test.

| Fault | Cause |
| --- | --- |
| No guest could send a file over 1 MB, and the browser uploaded it again for ever | The limit on a guest's parsed bodies applied to files too. The tests' large uploads were by a node's owner, who is exempt, and the photo shrank to under 1 MB |
| A projector that was opened after 1,500 votes showed no poll | It loaded 1,000 events, and not a number of messages |
| With no host, a changed vote did not show | The poll ignored the outbox |
| Nothing was pushed from a sender whose clock was over six hours slow | A message's age went by that clock, and not by the venue's time |

Reading the code showed two more. Three tapped files that nobody had could keep every other file waiting, since waiters polled for a free request while those asked again at once. And a push that waited for its service was still sent after its message was deleted.

Between two gateways on a perfect emulated Wi-Fi link, 68% of a file of 8 MB came in a minute: the lane kept to its first guess of 100 kB/s. With one queue for each radio, the photo above shows 1.4 s after Send. The large file was not timed again.
