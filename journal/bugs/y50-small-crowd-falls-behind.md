# Y50. A small crowd fell ever further behind in the rooms that it only carried, on an idle channel

- **Status:** fixed
- **Found by:** the project's fuzzer, run by a developer
- **Test:** `BusyVenueTest.aSmallCrowdKeepsUpWithRoomsThatItOnlyCarries`
- **Cost:** below 96 radios, those rooms take up to a quarter of the channel, where they took a twentieth

**How it showed.** In `lab fuzz --endless --seeds 770023`, the phones in a hall of 17 lacked 1,500 events of other rooms three minutes after the talk.

**Cause.** Those rooms had 6,000 bytes a second for all radios in range, whatever the crowd. Five messages a second for 17 phones need twice that.

**Fix.** The share is 30,000 bytes a second, less 250 for each radio's copy of the talk, and never under 6,000. The seed passes. A large crowd still falls behind in those rooms, since a copy for everyone does not fit the channel.

**Review.** The test fails without the fix. With it, up to one seed in ten missed for another reason: see [Y90](y90-carried-room-waits-for-its-turn.md).
