# fi11. A stock client's picture lost its type, and a download its name

- **Status:** fixed
- **Found by:** an outside test of what other products' users have met
- **Test:** `FileServingIT.aPictureKeepsItsKindAndItsNameAndIsNotServedOnceItIsDeleted`
- **Cost:** none measured

**How it showed.** An `m.image` with no `info.mimetype` came back as `m.file`, and a PSD as `m.image`. No download had a type or a name.

**Cause.** An event stores only the media type, from which the kind was worked out.

**Fix.** A missing type is stored as `image/*`, `video/*` or `audio/*`. Vendor and experimental types under `image/` come back as `m.file`. A download has the name in its path, and the five safe kinds of picture have their type, told by their first bytes.
