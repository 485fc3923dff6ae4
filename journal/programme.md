# Where the programme is kept

**The problem.** Every app needs about 1,100 talks, with the internet down, and they change during the event. A phone on Bluetooth must not pay for them before it shows talk.

| Option | |
| --- | --- |
| A file beside each server's start script | A change would have to be copied to 40 machines, and no phone's own node would have it |
| Settings of the announcements | Every phone would fetch all of it before its first announcement |
| A setting in each talk's room | "Now and next" would need the state of 1,000 rooms |
| Messages in one room | A window holds only the newest, and each change would be pushed as live talk |
| **Settings of one room that nobody joins** | State is exact with no window, only nodes that want the room fetch it, and a moved talk is one event |

A setting weighs 65 times its bytes, so 1,100 talks take about half of one badge's share. [Further badges of the venue](venue-make-at-scale.md) pay for that.

The announcements carry the programme's version. So no app polls: 15,000 browsers asking once a minute would be 250 requests a second. The same version tells a phone whether it has all the talks.

Times are stored with the venue's offset, and shown by cutting the string. That needs no time zone data in the browser, and works for schedules that name no zone.

A planned room takes over an old one if most of each one's talks are the other's. That one rule renames a talk's room and a track's, and keeps a single talk from taking its track's room when the organiser switches to a room for each talk.

On real processes, over an emulated Bluetooth connection of 100 kbit/s, a new phone showed the announcements after 6 kB on the air, and after 34 kB while phones still fetched every room's name. That venue had 1,100 talks, each with a room, and its events were 866 kB.
