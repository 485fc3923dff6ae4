# rs3. On a connection, a parcel was given up while its lost share was still queued

- **Status:** fixed
- **Found by:** an outside diagnosis of rushes, in the simulator
- **Test:** `QueuedShareTest`
- **Cost:** a parcel that its sender has really dropped is given up after 50 s, and not after about 14

**How it showed.** In `guest-wifi`, 750 phones fetched nine announcements after an outage. 111 were late, the last by 52 s.

**Cause.** The gateway repeated a lost share only when its backfill had a turn, 20 s later. The phone had by then asked four times in 4 s and closed the parcel, so it dropped every further share. Nothing asks again on a connection until the order lapses.

**Fix.** A connection loses nothing, so each request for more shares is given 10 s, like a pause within a parcel.
