# P21. The home server said "reached home" of a browser's event that it could not show

- **Status:** fixed
- **Found by:** the independent check of the promises
- **Test:** `CustodyTest.anUploadHasNotReachedHomeWhileItWaitsThereForItsNeeds`
- **Cost:** none measured

**How it showed.** In the outside check's seed 4203, a browser gave the home server an event whose needs it lacked. The event was called `reached_home` a minute before the home server could show it. Only one gateway held its needs then.

**Cause.** At the home server any neighbour's receipt meant "reached home", since its own events are otherwise always placed there.

**Fix.** A receipt for an event that still waits there is kept, and counts once the event is placed. After a restart the home server asks for one again.

**Review.** By reading only: an upload, an early receipt and a failed commit were followed, and none gives `reached_home` before the event is placed.
