# A brake on spam

## The problem

One attendee, with a Matrix password from Settings, sent the same link 300 times in 9 s and made 40 rooms in 1.2 s. Nothing was refused. Slow mode is off by default and is set room by room, and a badge's allowance only bounds what it signs in a whole event.

## The options

| Option | Verdict |
| --- | --- |
| A rule of the room, by events' clocks | No. Clocks prove nothing, and an outbox that empties after a split would be withdrawn |
| Count her stored events, as slow mode does | It holds across restarts and hosts, but reads the store on the node's thread for each of 4,000 sends a second |
| **A token bucket for each badge at her own node or host, before anything is signed or drafted** | Chosen. It costs one lock and one look-up on the connection's thread |

The defaults are 60 messages a minute and 30 rooms an hour, with a third of each at once. 60 a minute is a typist of 120 words a minute who sends every second word. On a real phone's node, the two floods above then gave 28 messages and 10 rooms.

## What had to be right

- **A refusal is refunded.** An outbox tries a reaction whose target is missing every two to four seconds. Five of those would have used up her whole rate, and starved her messages.
- **The table forgets those who have rested first.** The limiter for addresses kept the last 4,096 callers. At 4,000 sends a second, that forgives a flooder after a pause of one second. It now drops whoever has her whole burst again, and only beyond 32,768 anyone else.
- **Reports have their own bucket,** though each is a room. Someone who has just begun ten conversations can still report.
- **A new room's invitations count too.** At first they did not, so ten rooms brought over 1,200 invitations at once. They may overdraw the bucket, since a group of over 20 could otherwise never be made. Whoever makes a group of 30 then waits 11 s to write.
- **The limits are read at most once a second, and no send waits for that.** The first sends after a change may meet the old limit.

## What it does not stop

Events that are already signed are never refused, since a browser brings hundreds of them to a new host after a split. So a program that builds and signs events by itself passes, as a modified node does: the allowance and a ban answer those.
Each host has its own buckets, and a restart fills them. Someone who signs in at five gateways has five times the rate.
