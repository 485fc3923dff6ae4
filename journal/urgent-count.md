# How far an urgent announcement has come

## The problem

An urgent announcement was a silent banner, and its sender could not tell whom it had reached. She needs that most while the internet is down and halls are cut off. The count may cost no Bluetooth air.

## The options

| Option | Verdict |
| --- | --- |
| A reaction or a receipt from each reader | No. 3,000 events would cross every radio at the worst moment |
| Each gateway signs its count as an event | No. Those reach phones by Bluetooth too, and spend the gateway's allowance |
| The status page's reports | No. They pass only through a home server, so they stop in an outage |
| The sender's page asks every host over HTTP | No. It cannot from the Android app, and she would be signed in at each |
| Servers gossip their counts | About 40 times 40 datagrams at each change, whether or not anybody looks. Not built |
| **A question that is flooded among the servers while an organiser looks** | Chosen |

Each page and phone tells one server, once, and that server answers when its two numbers are on the disk. A question names the servers that have it already, since each of 40 gateways on one multicast network would otherwise ask the 39 others. In virtual time, a round among 20 such gateways takes 2,024 bytes.

The sender's page asks every 4 s for two minutes, and then every 30 s. Other organisers' pages ask only while the list is open. By estimate, a round among 40 gateways in a star puts 7 kB on the line, since the home server asks each.

## What had to be right

- **A count only grows.** The asker keeps the greatest that it has heard, so a late reply, a restart or a lost disk takes nothing back.
- **A gateway that does not answer is not said to lack it.** Someone may have posted it there, or Bluetooth may have carried it. The app says "not confirmed".
- **A neighbour that has been silent for 15 s is not named as asked.** A link lists a neighbour for minutes after it has gone, and nobody else would have asked it.
- **Only Safari is unlocked by a first tap.** At first every page made an `AudioContext` at its first click. Other browsers remember the tap by themselves.
- **The code of conduct steps back for an announcement,** since a modal dialog would hide the banner.

## On real processes

A home server, two gateways and four phones shared one multicast network, and one gateway had only its line. An organiser's phone got the right counts in the whole venue, with the home server gone and her gateway killed, after the heal, and after her own restart. A crowd of thousands was not tried.

## Not done

An installed app on an iPhone is still a second sign-in, which cannot read earlier private talk. The offer says so. No real phone has sounded: the tests see Chromium make the calls.
A modified client can have itself counted without showing anything, once for each device at each server.
