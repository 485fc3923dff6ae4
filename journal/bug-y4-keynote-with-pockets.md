# Y4. The keynote collapsed on Android's radio with half the phones in pockets

- **Status:** partly fixed
- **Test:** `SchedulerTest.talkOvertakesARushInItsOwnRoomAndBringsWhatItNeeds`
- **Cost:** after a rush in a crowd, pockets get it at a share of the air, which takes three or four minutes with 190 phones
- **Known issue:** For a minute or two after hundreds post at once, with many phones in pockets, new messages in the middle of the hall can still take up to a minute. They all arrive.

**How it showed.** A minute after the rush, ordinary talk had a p90 of 57 s with 190 phones, and 551 s with 500.

**Cause.** Each pocket's copy filled the middle of the floor. New talk waited behind its room's backlog, and pockets asked for what was already queued.

**Fix.** Talk overtakes a backlog, with what it needs. Pockets leave queued events to their feeder. After a rush, catch-up and answers keep to a share of the air, which falls while a hub shows a queue. The reproduction passed on seeds 1, 3 and 4, with a p90 of 5 to 7 s, and failed on seed 2, with 16 s. It was not run with 500 phones, and no test shows what is left.

Left to try: late repairs of the rush still reach pockets as talk, outside the share; and crossings that form in the jam carry everything.
