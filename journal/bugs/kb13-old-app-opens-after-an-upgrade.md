# KB13. After an upgrade, the old app opens once more and does not say why it cannot send

- **Status:** partly fixed
- **Found by:** a review of the known issues
- **Test:** `worker.test.ts`: a page that was opened from an older release's copy reloads; a page that stays open reloads for a new release
- **Cost:** one reload after an upgrade

**How it showed.** Over plain HTTP a browser opens its cached copy of the app, and only then fetches the new one.

**Fix.** The page compares the tag of its copy with the host's, and reloads once if they differ. It does so at its start and every ten minutes, but not while a dialog is open or something is being typed.

**What no fix can do.** A copy of `06b0d33a` or earlier opens from the cache with no request, and has no code that a host could make reload. So this helps from the next upgrade on.
