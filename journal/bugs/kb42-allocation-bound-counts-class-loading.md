# KB42. A parser's bound on allocation failed now and then

- **Status:** fixed
- **Found by:** the project's own tests
- **Test:** `room.event.FuzzTest`
- **Cost:** none

**How it showed.** One full run failed with 34,896 bytes allocated, and the run before had passed.

**Cause.** The test was wrong. It measured the second reading of each input, since the first may load classes. But the JVM also loads classes on that thread later, as code gets hot. Each input was read a third time to show this. Over three seeds, the four largest excesses were 21 to 27 kB, each with one or two classes loaded meanwhile. With none loaded, the largest was 4 kB.

**Fix.** A reading during which a class was loaded is made again. The bound, the inputs and the seed are the same.
