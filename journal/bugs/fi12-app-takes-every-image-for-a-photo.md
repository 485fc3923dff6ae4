# fi12. The app took every `image/*` for a photo

- **Status:** fixed
- **Found by:** an outside test of what other products' users have met
- **Test:** `FileSendingIT.aPictureOfTooManyPixelsCanOnlyBeSavedAndOddFilesGoWhole`
- **Cost:** a panorama or a long screenshot has more bytes

**How it showed.** A DXF drawing could not be sent, a long screenshot was left 144 pixels wide, animations became stills, and a long name lost its extension.

**Cause.** All were drawn on a canvas whose longer side had 1,600 pixels.

**Fix.** Only the types that cameras make are drawn anew, unless they are animated. The shorter side keeps 900 pixels. A name is cut before its extension.
