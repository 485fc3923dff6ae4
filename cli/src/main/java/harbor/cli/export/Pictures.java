package harbor.cli.export;

import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Iterator;
import javax.imageio.IIOException;
import javax.imageio.ImageIO;
import javax.imageio.ImageReader;
import javax.imageio.stream.FileImageInputStream;
import javax.imageio.stream.ImageInputStream;

/** A picture of few bytes can have so many pixels that it takes all of a browser's memory. */
final class Pictures {
  /** As in the app. */
  private static final long PIXELS_MAX = 4_096 * 4_096;

  private static final int GIF_SCREEN_AT = 6;

  private Pictures() {}

  /** It reads only the head, and says no to one that it cannot read, such as WebP's and AVIF's. */
  static boolean isSafeToShow(Path picture) throws IOException {
    try (ImageInputStream in = new FileImageInputStream(picture.toFile())) {
      Iterator<ImageReader> readers = ImageIO.getImageReaders(in);
      return readers.hasNext() && pixelsOf(in, readers.next()) <= PIXELS_MAX;
    } catch (IIOException | RuntimeException damaged) {
      return false;
    }
  }

  private static long pixelsOf(ImageInputStream in, ImageReader reader) throws IOException {
    try {
      reader.setInput(in, false, true);
      long pixels = (long) reader.getWidth(0) * reader.getHeight(0);
      if (!reader.getFormatName().equals("gif")) return pixels;
      // Its frames are drawn on a screen, which may be larger than the first.
      in.seek(GIF_SCREEN_AT);
      in.setByteOrder(ByteOrder.LITTLE_ENDIAN);
      return Math.max(pixels, (long) in.readUnsignedShort() * in.readUnsignedShort());
    } finally {
      reader.dispose();
    }
  }
}
