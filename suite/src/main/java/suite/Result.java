package suite;

/** One line of the file in which a {@link Fork} reports. */
record Result(Kind kind, String owner, String test, String detail) {
  enum Kind {
    PASSED,
    FAILED,
    EXPECTED_TO_FAIL,
    SKIPPED,
    /** Its class has run to the end. The detail is the time that it took, in seconds. */
    TIME,
    /** The fork has run to the end. The detail is its processor time, with its children's. */
    END
  }

  static Result parse(String line) {
    String[] fields = line.split("\t", -1);
    return new Result(Kind.valueOf(fields[0]), fields[1], fields[2], fields[3]);
  }

  String line() {
    return String.join("\t", kind.name(), owner, oneLine(test), oneLine(detail));
  }

  private static String oneLine(String text) {
    String line = text.replaceAll("[\\s\\p{Cntrl}]+", " ").strip();
    return line.length() > 1500 ? line.substring(0, 1500) + "..." : line;
  }
}
