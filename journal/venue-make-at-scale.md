# Real exports, 30,000 badges and 1,500 rooms

**The problem.** `venue make` refused or misread six of six sample exports, stopped at about 1,000 rooms with "has signed all that it may", and ran out of memory on one page of 499 MB.

## Rooms

A creation weighs about 23 kB of allowance, and a name and a topic about 12 kB each. An organiser's honest share of 43 MiB thus pays for some 900 rooms, and for no change after that.

| Option | |
| --- | --- |
| A larger allowance for badge 0 | It changes a rule that every node must share, and only moves the limit |
| Further organisers' badges in the register | The apps could not tell them from people, so they would show as members and in searches. They would also shift the attendees' numbers |
| **Numbers from 65,500 are the venue's own** | No rule changes. One test, `UserId.isVenue`, replaces four comparisons with 0. The keys follow from the venue's, so the folder has no new file |

A badge stops making rooms with a third of its share left. When that is spent too, its successor joins the room officially and goes on. This removed the special case in which a nearly spent folder refused to change levels.

## Time and memory

The venue had 30,000 people, 1,500 rooms with topics and two moderators each, and 40 gateways, whose addresses make each QR code large. The machine was busy with other work.

| | Wall | Processor | Resident |
| --- | --- | --- | --- |
| Sheets of 500, one QR mask, G1 on 32 cores | 30 s | 60 s | 2,350 MB |
| The same with the serial collector, on four cores | 22 s | 42 s | 480 MB |
| A second run, which leaves unchanged sheets alone | 7 s | 17 s | 390 MB |

A sheet's number is fixed when its badges are issued, and not when it is printed. Otherwise one cancelled ticket would move a badge in every later file.

## Exports

The heading is the row, under any separator and in any sheet, that names the most known columns. That one rule covers titles above the table, Excel's `sep=` line, the choice of separator, and pretix's workbook with its sheet of orders before that of tickets.

For old encodings the choice was between refusing and guessing. Excel still saves "CSV" in the system's code page, so refusing would stop most organisers who had opened their export once. juniversalchardet guesses, and a note shows a line to check, since a wrong guess would be printed.
Apache POI would read XLSX too, but fastexcel's reader streams and is far smaller, which counts since gateways run the same jar.
