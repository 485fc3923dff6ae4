package harbor.cli.venue.print;

import com.google.zxing.EncodeHintType;
import com.google.zxing.WriterException;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import com.google.zxing.qrcode.encoder.ByteMatrix;
import com.google.zxing.qrcode.encoder.Encoder;
import java.util.Map;

/** A QR code as SVG, which stays sharp on any printer. */
final class QrCode {
  private static final int QUIET_MODULES = 4;

  /**
   * A badge is mostly keys, which look random under any mask. Trying all eight takes most of the
   * time.
   */
  private static final Map<EncodeHintType, Integer> ONE_MASK =
      Map.of(EncodeHintType.QR_MASK_PATTERN, 2);

  private QrCode() {}

  /** Each row is one line of the path, with a stroke for each run of dark modules. */
  static String svg(String text) {
    ByteMatrix modules = encode(text);
    int size = modules.getWidth();
    StringBuilder path = new StringBuilder();
    for (int y = 0; y < size; y++) {
      path.append("M0 ").append(y).append(".5");
      int pen = 0;
      int x = 0;
      while (x < size) {
        int from = x;
        while (x < size && modules.get(x, y) == modules.get(from, y)) x++;
        if (modules.get(from, y) == 0) continue;
        path.append('m').append(from - pen).append(" 0h").append(x - from);
        pen = x;
      }
    }
    return "<svg role=\"img\" aria-label=\"QR code\" viewBox=\"%1$s %1$s %2$s %2$s\"><path d=\"%3$s\"/></svg>"
        .formatted(-QUIET_MODULES, size + 2 * QUIET_MODULES, path);
  }

  private static ByteMatrix encode(String text) {
    try {
      return Encoder.encode(text, ErrorCorrectionLevel.M, ONE_MASK).getMatrix();
    } catch (WriterException e) {
      throw new IllegalStateException("a badge's link is far below a QR code's limit", e);
    }
  }
}
