# X5. A hosted device could pass for a browser

- **Status:** fixed
- **Found by:** a comparison of the documents with the code
- **Test:** `SignInKeysTest.aHostedDeviceCannotPassForABrowser`
- **Cost:** none

**How it showed.** One page said that members are told when a host keeps a key. Another said so only of sign-ins that the app had made.

**Cause.** Members know a hosted device by its enrolment, which has no encryption key. The client signs that enrolment, and the host took one with a key too.

**Fix.** `/badge/login` refuses such an enrolment for a hosted device.
