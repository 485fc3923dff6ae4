# Y93. In `summit-links` one phone is still catching up on the announcements when the scenario ends

- **Status:** open
- **Test:** expected to fail: `SummitRadiosIT.connectionsAloneEndWithTheSameViews`
- **Cost:** none, since nothing was changed
- **Known issue:** In a venue of 3,000 whose phones have Bluetooth connections and no broadcasts, a phone can still lack messages of its own rooms over seven minutes after hundreds have posted at once. It is still receiving them then. Joining the Wi-Fi avoids it.

**How it showed.** On the usual seed at `52c2f07d`, one phone of 3,000 lacked some announcements at the end, 440 s after the keynote. It had shown 16 messages in the last 30 s. All other views were the same, and the waits for new talk held.

**Cause.** Not traced. Its session's channel was still carrying about 50 kB/s, mostly events, though hardly anyone else there had a message left to show. So the backlog of other rooms seems to be competing with a member's own.
The same seed had caught up 56 s before the end, on a build that lacked Y60, Y62, Y72 to Y75 and Y80 to Y83. [Y81](bug-y81-trickle-holds-carried-rooms.md) gives carried rooms more air, so it may be a regression, or it may be chance.

**Fix.** None was tried. Left to try: run several seeds with and without Y80 to Y83, and follow that phone's chain of feeders.
