# Web Push

**The problem.** A browser's page runs nothing while its phone is locked, so only the browser maker's service can wake it. The client chooses the address that the server calls.

- **Which addresses.** Refusing private ones needs care over redirects and names that resolve twice, and still lets a client aim the server at anyone on the internet. A list of the four makers' hosts needs neither. `--push-service` extends it, which is also how the test reaches its mock.
- **No session.** A page at the venue is signed in at a gateway. Signing in at a home server for each renewal would use up its sessions there, so the device signs the subscription instead.
- **The VAPID key is derived from the server's device key,** so a standby and a restored backup have the same one, with no new file. A browser holds one subscription, so several home servers never tell it twice. The price is that a closed page hears nothing once its own home server is gone.
- **Sealed rooms.** The server cannot see mentions there. It could tell nobody, or every member of every message. Such rooms are small and can be muted, so it tells everyone.
- **The library** is `zerodep-web-push-java`. The mock decrypts with the JDK's primitives and BouncyCastle's HKDF, so it shares no code with it.

An announcement to 30,000 subscribers has not been timed.
