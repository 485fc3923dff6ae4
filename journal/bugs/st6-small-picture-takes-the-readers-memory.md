# st6. A picture of 60 kB took 700 MB in each reader's browser

- **Status:** fixed
- **Found by:** an outside test with crowds and bad input
- **Test:** `FileSendingIT.aPictureOfTooManyPixelsCanOnlyBeSavedAndOddFilesGoWhole`, `ExportTest.aPictureOfTooManyPixelsIsInTheArchiveButIsNotShown`
- **Cost:** a stock client's photo of over 16.7 million pixels can only be saved

**How it showed.** Three PNGs of 16,000 by 16,000 pixels made Chromium grow by over 2 GB, with no tap.

**Cause.** Only its bytes decided whether a picture was shown.

**Fix.** The app loads a picture without drawing it, and shows a card if it has more pixels than 4,096 by 4,096.

**Not chosen.** Reading the heads of five formats in the app. A file on which that parser and the browser's disagree would get through.

**In an archive** no script runs, so the command reads each picture's size with the JDK's readers. One that is too large, or that they cannot read, such as WebP and AVIF, gets a link in place of an image.
