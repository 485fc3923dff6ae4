# Why a person's own state is not sealed from the servers

## The problem

What someone has read, blocked and muted was meant to be readable by nobody else. [The record](own-state.md) is encrypted between nodes, so no other attendee's phone and no listener can read it. But a home server holds everyone's, and a gateway gets that of anyone whom it subscribes for. Nothing here was built: this entry says what a seal could hide, and at what price.

## Who needs each item in the clear

| Item | Read by | If it were sealed |
| --- | --- | --- |
| Blocks | Her host, which leaves the blocked out of syncs, pages, searches and the directory; the home server, before each push; a stock client, as `m.ignored_user_list` | A blocked person's words would reach her lock screen, since a browser must show each push that it gets. Her stock client would show him |
| Mutes and what notifies | The home server, before each push; her phone's node | The same. A push subscription also carries both, and has since before the record |
| Receipts, push rules and all else of a stock client | Her host, which counts for that client | It has no key. Its host holds even the key of her private talk |
| The app's read marks | Only her pages. Nodes merge them | **Possible** |

So only the read marks can be sealed.

## What sealing the marks would gain

- **Her host learns as much without them.** It serves each page that she scrolls to, and sees her stream open and close.
- **Every server would still see which room she read, and when,** since there is one item for each room and it changes as she reads. One item for all rooms would hide the room, and send up to 160 KiB at each glance.
- What would be hidden is which messages of that room were on her screen, from the servers that are not her host.

## What it would cost

| | In the clear | Sealed |
| --- | --- | --- |
| Merging | Any node merges two versions | No node can. Each device keeps an item of its own for each room, and pages merge them. An attendee can have 160 devices, and none can drop another's |
| A change in a busy room | The write, about 400 bytes | The whole item, about 4 kB, or a log of sealed writes that only a page can compact |
| 500 readers at a gateway | About 400 kbit/s, measured, on a line that may have 256 | No less, since whole items are what made that figure |
| The key | None | From the badge's secret, which a browser forgets once it has enrolled. So each device that exists today would have to scan its badge again, or go on in the clear. The organiser's folder and any copy of the badge have that secret too |

## The decision

The record stays readable by the venue's servers, and the guarantees say so.

The larger exposure is not the marks. A stolen gateway can subscribe for anyone, and so read the blocks of people who were never its guests, until it is revoked. A seal would not end that. A proof would: a login's challenge names the host, the host keeps the signed challenge, and a subscription must carry it. It was not built. Sessions from earlier releases have no such proof, and a gateway that passes records on for a neighbour would have to pass it too.
