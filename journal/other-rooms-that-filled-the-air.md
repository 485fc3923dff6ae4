# Other rooms that filled the air

Two of the largest scenarios failed because Bluetooth carried rooms that nobody in the hall had joined.

## A gateway dies, and its hall collapses

On two seeds of `congress`, half of the halls whose gateway died carried 700 kB a second for minutes. Talk was two minutes late there, and 10 and 17 joins were refused.
One hall of 280 phones shows it, if 27 messages a second are said elsewhere. A Wi-Fi goes by the greater name of its gateways. When that one dies, its wells notice after 20 s to over a minute.
For so long the hall has two names. About 90 phones made crossings between them, and a crossing carries everything. The jam then held up the new name.

| That hall, one seed | Talk's p90 on Bluetooth |
| --- | --- |
| The other gateway dies | 0.9 s |
| The one with the name dies | 27.4 s |
| The same, with no crossing to a name that the phone has left in the last three minutes | 0.7 s |

The rule holds only for partial phones in a dense crowd. If a Wi-Fi really splits there, the halves have only their lines and trunks for three minutes. `RenamedWifiTest` has a small hall: 150 kB, for 540.
With this and [the other fixes](windows-that-stayed-open.md), one of those seeds of `congress` was run again, and kept every promise. Its p99 on Bluetooth was 4.1 s, from 64.

## `summit-links`

Its record shows every Bluetooth cell full from before the first message. Phones were mending their stores: the joins of all the other rooms.
A radio with fixed links cannot sight its crowd, so each of 70 phones reckoned with six, and took 833 events. One that had not yet found itself partial took all that was named to it. The rate control had once made such traffic yield.

| One cell of 70, with the whole venue's store | Its air in the first minute, of 125 kB/s |
| --- | --- |
| Before | 118 |
| A partial phone mends nothing while the channel is full | 110 |
| Nor with four links or more | 121 |
| And no phone takes more named events than its appetite | 110 |
| And that appetite is 250 | 43 |
| **All that as "20 radios at least", where stores have 2,000 events** | **32** |

With the rule for stores of any size, `BasinTest` failed on three seeds of ten: its phones join rooms that spare air had brought them, and pull them too slowly on those links.
The cell kept its promises even before, so it shows the air and not the lateness. `summit-links` then ran once, with the rule for stores of any size. Its p90 was 13.9 s, from 43.9, for a limit of 10, and no step was refused, where three had been.
**But 782 views were still behind at its end, for 666 before.** That was not traced.
