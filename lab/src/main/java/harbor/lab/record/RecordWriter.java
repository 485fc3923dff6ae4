package harbor.lab.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import harbor.lab.json.Fields;
import harbor.lab.json.JsonFiles;
import harbor.sync.frame.TrafficClass;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes a record line by line, keeping none of it in memory. Single-threaded. */
public final class RecordWriter implements Consumer<Line>, Closeable {
  /** What the record is called in the folder of a run. */
  public static final String FILE = "record.jsonl.gz";

  private final JsonGenerator json;

  /** The file is gzipped if its name ends in {@code .gz}. */
  public RecordWriter(Path file) throws IOException {
    this(JsonFiles.write(file));
  }

  public RecordWriter(OutputStream out) throws IOException {
    json = new JsonFactory().setRootValueSeparator(null).createGenerator(out);
  }

  public void flush() {
    try {
      json.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void accept(Line line) {
    try {
      json.writeStartObject();
      json.writeNumberField("t", line.t());
      writeFields(line);
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeFields(Line line) throws IOException {
    if (line instanceof Line.Shown shown) {
      aboutMessage("shown", shown.node(), shown.id());
    } else if (line instanceof Line.Hidden hidden) {
      aboutMessage("hidden", hidden.node(), hidden.id());
    } else if (line instanceof Line.Left left) {
      aboutMessage("left", left.node(), left.id());
    } else if (line instanceof Line.Sent sent) {
      aboutMessage("sent", sent.node(), sent.id());
      json.writeNumberField("bytes", sent.bytes());
      json.writeNumberField("stamp", sent.stamp());
      if (sent.replyTo() != null) json.writeStringField("reply_to", sent.replyTo());
    } else if (line instanceof Line.Attacked attacked) {
      aboutMessage("attacked", attacked.node(), attacked.id());
      json.writeNumberField("count", attacked.count());
      json.writeNumberField("bytes", attacked.bytes());
    } else if (line instanceof Line.Done done) {
      aboutNode("done", done.node());
      json.writeNumberField("step", done.step());
    } else if (line instanceof Line.Refused refused) {
      aboutNode("refused", refused.node());
      json.writeNumberField("step", refused.step());
      json.writeStringField("why", refused.why());
    } else if (line instanceof Line.Window window) {
      aboutNode("window", window.node());
      json.writeStringField("room", window.room());
      json.writeStringField("from", window.from());
    } else if (line instanceof Line.Air air) {
      air(air);
    } else if (line instanceof Line.View view) {
      view(view);
    } else if (line instanceof Line.Run run) {
      json.writeStringField("is", "run");
      json.writeStringField("mode", Fields.nameOf(run.mode()));
    } else {
      cost((Line.Cost) line);
    }
  }

  private void aboutNode(String is, String node) throws IOException {
    json.writeStringField("is", is);
    json.writeStringField("node", node);
  }

  private void aboutMessage(String is, String node, String id) throws IOException {
    aboutNode(is, node);
    json.writeStringField("id", id);
  }

  private void air(Line.Air air) throws IOException {
    json.writeStringField("is", "air");
    json.writeStringField("cell", air.cell());
    json.writeNumberField("bytes", air.bytes());
    json.writeNumberField("frames", air.frames());
    json.writeObjectFieldStart("kinds");
    for (Map.Entry<TrafficClass, Long> kind : air.kinds().entrySet()) {
      json.writeNumberField(Fields.nameOf(kind.getKey()), kind.getValue());
    }
    json.writeEndObject();
    json.writeObjectFieldStart("senders");
    for (Map.Entry<String, Long> sender : air.senders().entrySet()) {
      json.writeNumberField(sender.getKey(), sender.getValue());
    }
    json.writeEndObject();
  }

  private void view(Line.View view) throws IOException {
    aboutNode("view", view.node());
    json.writeStringField("room", view.room());
    texts("messages", view.messages());
    json.writeStringField("texts", view.texts());
    json.writeNumberField("joined", view.joined());
    texts("banned", view.banned());
    json.writeStringField("topic", view.topic());
    json.writeStringField("state", view.state());
  }

  private void cost(Line.Cost cost) throws IOException {
    json.writeStringField("is", "cost");
    json.writeNumberField("cpu_s", cost.cpuSeconds());
    json.writeNumberField("peak_mib", cost.peakMib());
    json.writeNumberField("disk_mib", cost.diskMib());
    activities("screen_on", cost.usage().screenOn());
    activities("screen_off", cost.usage().screenOff());
    json.writeArrayFieldStart("connections");
    for (Usage.Connection connection : cost.usage().connections()) {
      json.writeStartObject();
      json.writeStringField("one", connection.one());
      json.writeStringField("other", connection.other());
      json.writeNumberField("from", connection.from());
      json.writeNumberField("to", connection.to());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void activities(String key, Map<String, Map<Activity, Double>> byNode)
      throws IOException {
    json.writeObjectFieldStart(key);
    for (Map.Entry<String, Map<Activity, Double>> node : byNode.entrySet()) {
      json.writeObjectFieldStart(node.getKey());
      for (Map.Entry<Activity, Double> count : node.getValue().entrySet()) {
        json.writeNumberField(Fields.nameOf(count.getKey()), count.getValue());
      }
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private void texts(String key, List<String> texts) throws IOException {
    json.writeArrayFieldStart(key);
    for (String text : texts) json.writeString(text);
    json.writeEndArray();
  }

  @Override
  public void close() throws IOException {
    json.close();
  }
}
