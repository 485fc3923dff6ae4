package harbor.assembly.monitor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import java.util.List;

/** Something that is amiss, and what to do about it, in words for someone who is no technician. */
record Finding(Severity severity, String what, String remedy) {
  /** The worst first. */
  enum Severity {
    /** Someone has to act. */
    FAULT,
    /** It may pass by itself. */
    WARNING
  }

  static ArrayNode json(List<Finding> findings) {
    ArrayNode json = Json.array();
    for (Finding each : findings)
      json.addObject()
          .put("severity", Ids.word(each.severity()))
          .put("what", each.what())
          .put("remedy", each.remedy());
    return json;
  }

  static Finding parse(Fields json) {
    return new Finding(
        json.text("severity").equals("fault") ? Severity.FAULT : Severity.WARNING,
        json.text("what"),
        json.text("remedy"));
  }
}
