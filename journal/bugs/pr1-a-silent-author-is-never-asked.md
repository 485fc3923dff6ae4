# PR1. A node behind a hub that gives only stubs did not ask the silent author

- **Status:** fixed
- **Found by:** the project's own tests, after a change of the frames' sizes had redrawn them
- **Test:** `ErasureTest.aHubThatGivesOnlyStubsIsGoneAroundWhateverTheSeed`, on its seed 19
- **Cost:** one request in 5 s for each stub that keeps coming with no order, on a broadcast link where only its sender has been heard

**How it showed.** A gateway got only the stub of a message from its hub. The author was in earshot with the text, and a minute later the gateway still lacked it.

**Cause.** The gateway asks another neighbour than the stub's sender. Leaves are silent, so it had never heard the author, and knew nobody to ask.

**Fix.** With nobody else to ask, it addresses the request to the device that signed the event (`Sync.askAnotherFor`). A silent holder other than the author is still asked only once it has been heard.
