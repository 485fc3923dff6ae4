# Letting a phone sleep

**The problem.** The app held a wake lock and a multicast lock for as long as it ran. By a Pixel 3's power profile those cost about 5 mA, and 5 to 30 mA. We have no phone, so all of this is estimated.

| Option | For | Against |
| --- | --- | --- |
| Keep the lock | every timer runs on time | 5 mA all day |
| An alarm for each of the node's deadlines | exact | sync has deadlines every second or so, and Doze grants an alarm about every ten minutes |
| Wake when something arrives (chosen) | the radio wakes the processor anyway, and a neighbour greets every 5 s | timers are late by up to one greeting |

A phone stays awake for 0.6 s after an input, which is just over the longest tick of a link (0.5 s). With one quiet neighbour, `WakeLocksTest` counts 12% awake, or 0.6 mA of the 5.
The cost of each waking is not in that. A phone that gets a frame more often than every 0.6 s never sleeps.

**What we nearly missed.** Java's steady clock stops while the processor sleeps. A phone that is awake for an eighth of the time would have greeted every 40 s or more, and been dropped after 20.
So the node's clock adds the time asleep (`SuspendedTime`), and the pause between two scans is measured in the same way.

Only inputs and the radio's own work take the lock, never the node's timers: a timer that took it would keep the phone awake until the next timer, for ever.
