package harbor.lab.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.lab.json.BadFile;
import harbor.lab.json.Fields;
import harbor.lab.json.JsonFiles;
import harbor.sync.frame.TrafficClass;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads a record line by line. Equal names come as one string, so lines are cheap to keep. */
public final class RecordReader {
  private final ObjectMapper json = new ObjectMapper();
  private final Map<String, String> names = new HashMap<>();

  /**
   * @throws BadFile at the first line that breaks the format
   */
  public static void read(Path file, Consumer<Line> each) throws IOException {
    RecordReader reader = new RecordReader();
    try (BufferedReader in =
        new BufferedReader(new InputStreamReader(JsonFiles.read(file), StandardCharsets.UTF_8))) {
      int number = 1;
      for (String text = in.readLine(); text != null; text = in.readLine()) {
        each.accept(reader.parse(text, file + ", line " + number++ + ": "));
      }
    }
  }

  /** The place begins the message of a {@link BadFile}. */
  public Line parse(String text, String place) {
    try {
      return line(new Fields(json.readTree(text), place));
    } catch (JsonProcessingException e) {
      throw new BadFile(place + "not JSON: " + e.getOriginalMessage());
    }
  }

  private Line line(Fields line) {
    double t = line.number("t");
    return switch (line.text("is")) {
      case "run" -> new Line.Run(t, line.choice("mode", Line.Mode.values()));
      case "sent" ->
          new Line.Sent(
              t,
              node(line),
              id(line),
              line.count("bytes"),
              line.number("stamp"),
              line.textOrNull("reply_to"));
      case "done" -> new Line.Done(t, node(line), line.count("step"));
      case "refused" -> new Line.Refused(t, node(line), line.count("step"), line.text("why"));
      case "attacked" ->
          new Line.Attacked(
              t,
              node(line),
              id(line),
              line.count("count"),
              line.has("bytes") ? line.count("bytes") : 0);
      case "left" -> new Line.Left(t, node(line), id(line));
      case "shown" -> new Line.Shown(t, node(line), id(line));
      case "hidden" -> new Line.Hidden(t, node(line), id(line));
      case "window" ->
          new Line.Window(t, node(line), shared(line.text("room")), line.textOrNull("from"));
      case "air" ->
          new Line.Air(
              t,
              shared(line.text("cell")),
              line.whole("bytes"),
              line.whole("frames"),
              kinds(line),
              senders(line));
      case "view" -> view(t, line);
      case "cost" ->
          new Line.Cost(
              t,
              line.number("cpu_s"),
              line.number("peak_mib"),
              line.number("disk_mib"),
              usage(line));
      default -> throw line.wrong("is", "unknown line '" + line.text("is") + "'");
    };
  }

  private static Usage usage(Fields line) {
    if (!line.has("connections")) return Usage.NONE;
    return new Usage(
        activities(line.object("screen_on")),
        activities(line.object("screen_off")),
        line.objects(
            "connections",
            it ->
                new Usage.Connection(
                    it.text("one"), it.text("other"), it.whole("from"), it.whole("to"))));
  }

  private static Map<String, Map<Activity, Double>> activities(Fields nodes) {
    Map<String, Map<Activity, Double>> byNode = new HashMap<>();
    for (String node : nodes.keys()) {
      Fields counts = nodes.object(node);
      Map<Activity, Double> known = new EnumMap<>(Activity.class);
      for (Activity activity : Activity.values()) {
        String key = Fields.nameOf(activity);
        if (counts.has(key)) known.put(activity, counts.number(key));
      }
      byNode.put(node, known);
    }
    return byNode;
  }

  private Line view(double t, Fields line) {
    List<String> messages = line.texts("messages");
    messages.replaceAll(this::shared);
    return new Line.View(
        t,
        node(line),
        shared(line.text("room")),
        messages,
        line.text("texts"),
        line.count("joined"),
        line.texts("banned"),
        line.textOrNull("topic"),
        line.text("state"));
  }

  private static Map<TrafficClass, Long> kinds(Fields line) {
    Map<TrafficClass, Long> bytes = new EnumMap<>(TrafficClass.class);
    if (!line.has("kinds")) return bytes;
    Fields kinds = line.object("kinds");
    for (TrafficClass kind : TrafficClass.values()) {
      if (kinds.has(Fields.nameOf(kind))) bytes.put(kind, kinds.whole(Fields.nameOf(kind)));
    }
    return bytes;
  }

  private Map<String, Long> senders(Fields line) {
    Map<String, Long> frames = new HashMap<>();
    if (!line.has("senders")) return frames;
    Fields senders = line.object("senders");
    for (String node : senders.keys()) frames.put(shared(node), senders.whole(node));
    return frames;
  }

  private String node(Fields line) {
    return shared(line.text("node"));
  }

  private String id(Fields line) {
    return shared(line.text("id"));
  }

  private String shared(String name) {
    return names.computeIfAbsent(name, first -> first);
  }
}
