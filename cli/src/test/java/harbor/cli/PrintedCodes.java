package harbor.cli;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Paints the drawings of a sheet of badges, and reads them as QR codes. */
public final class PrintedCodes {
  private static final Pattern DRAWING =
      Pattern.compile("viewBox=\"-(\\d+) -\\d+ (\\d+) \\d+\"><path d=\"([^\"]+)\"");
  private static final Pattern STEP = Pattern.compile("M0 (\\d+)\\.5|m(\\d+) 0h(\\d+)");
  private static final int SCALE = 4;

  private PrintedCodes() {}

  static List<String> scan(Path sheet) throws IOException, ReaderException {
    return scan(Files.readString(sheet));
  }

  public static List<String> scan(String html) throws ReaderException {
    List<String> texts = new ArrayList<>();
    for (Matcher drawing = DRAWING.matcher(html); drawing.find(); ) {
      int side = SCALE * number(drawing, 2);
      int[] pixels = paint(drawing.group(3), number(drawing, 1), side);
      texts.add(read(side, pixels));
    }
    return texts;
  }

  /** Reads a square picture that holds nothing but a code, with whole pixels for each module. */
  public static String read(int side, int[] pixels) throws ReaderException {
    BinaryBitmap image =
        new BinaryBitmap(new HybridBinarizer(new RGBLuminanceSource(side, side, pixels)));
    // The general detector loses a dense code now and then, and each run has a new key.
    return new QRCodeReader().decode(image, Map.of(DecodeHintType.PURE_BARCODE, true)).getText();
  }

  private static int[] paint(String path, int margin, int side) {
    int[] pixels = new int[side * side];
    Arrays.fill(pixels, 0xffffff);
    int x = 0;
    int y = 0;
    for (Matcher step = STEP.matcher(path); step.find(); ) {
      if (step.group(1) != null) {
        x = margin;
        y = margin + number(step, 1);
        continue;
      }
      int from = x + number(step, 2);
      x = from + number(step, 3);
      for (int row = y * SCALE; row < (y + 1) * SCALE; row++) {
        Arrays.fill(pixels, row * side + from * SCALE, row * side + x * SCALE, 0);
      }
    }
    return pixels;
  }

  private static int number(Matcher matcher, int group) {
    return Integer.parseInt(matcher.group(group));
  }
}
