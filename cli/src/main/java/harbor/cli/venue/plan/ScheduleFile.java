package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * The text in a schedule.xml or schedule.json, as pretalx, frab and Pentabarf publish them.
 *
 * @param conference gives a field by its name, or ""
 */
record ScheduleFile(UnaryOperator<String> conference, List<Slot> slots) {
  /**
   * @param fields gives a field as it is written, or ""
   */
  record Slot(
      String day,
      String hall,
      UnaryOperator<String> fields,
      List<String> people,
      List<Link> links) {
    /** As one tidy line. */
    String get(String field) {
      return Row.tidy(fields.apply(field));
    }
  }

  record Link(String url, String title) {}

  static ScheduleFile read(Path file) throws IOException {
    return parse(file, Place.bytesOf(file));
  }

  /** The file is only named in complaints, and an address need not say which form it gives. */
  static ScheduleFile parse(Path file, byte[] bytes) throws IOException {
    String start = new String(bytes, 0, Math.min(bytes.length, 100), UTF_8);
    boolean isJson =
        Holder.folded(file.toString()).endsWith(".json") || start.matches("(?s)\uFEFF?\\s*\\{.*");
    try {
      return isJson ? ofJson(bytes) : ofXml(bytes);
    } catch (JsonProcessingException e) {
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new Place(file, line).mistake("this is not JSON: " + Row.tidy(e.getOriginalMessage()));
    } catch (SAXException | IOException e) {
      int line = e instanceof SAXParseException at ? at.getLineNumber() : 1;
      throw new Place(file, line).mistake("this is not XML: " + e.getMessage());
    }
  }

  private static ScheduleFile ofJson(byte[] bytes) throws IOException {
    JsonNode conference = new ObjectMapper().readTree(bytes).path("schedule").path("conference");
    List<Slot> slots = new ArrayList<>();
    for (JsonNode day : conference.path("days")) {
      for (Map.Entry<String, JsonNode> hall : day.path("rooms").properties()) {
        for (JsonNode event : hall.getValue()) {
          List<String> people =
              event
                  .path("persons")
                  .valueStream()
                  .map(each -> text(each, each.hasNonNull("public_name") ? "public_name" : "name"))
                  .toList();
          List<Link> links =
              Stream.of("links", "attachments")
                  .flatMap(list -> event.path(list).valueStream())
                  .map(each -> new Link(text(each, "url"), text(each, "title")))
                  .toList();
          slots.add(
              new Slot(
                  text(day, "date"),
                  Row.tidy(hall.getKey()),
                  field -> raw(event, field),
                  people,
                  links));
        }
      }
    }
    return new ScheduleFile(field -> text(conference, field), slots);
  }

  private static String text(JsonNode object, String field) {
    return Row.tidy(raw(object, field));
  }

  private static String raw(JsonNode object, String field) {
    return object.hasNonNull(field) ? object.path(field).asText() : "";
  }

  private static ScheduleFile ofXml(byte[] bytes) throws IOException, SAXException {
    Element root = parser().parse(new ByteArrayInputStream(bytes)).getDocumentElement();
    List<Slot> slots = new ArrayList<>();
    for (Element day : children(root, "day")) {
      for (Element hall : children(day, "room")) {
        for (Element event : children(hall, "event")) {
          List<String> people =
              children(event, "persons").stream()
                  .flatMap(each -> children(each, "person").stream())
                  .map(each -> Row.tidy(each.getTextContent()))
                  .toList();
          List<Link> links =
              Stream.of("link", "attachment")
                  .flatMap(
                      name ->
                          children(event, name + "s").stream()
                              .flatMap(list -> children(list, name).stream()))
                  .map(each -> new Link(text(each, "href"), Row.tidy(each.getTextContent())))
                  .toList();
          slots.add(
              new Slot(
                  text(day, "date"),
                  text(hall, "name"),
                  field -> raw(event, field),
                  people,
                  links));
        }
      }
    }
    Element conference = children(root, "conference").stream().findFirst().orElse(root);
    return new ScheduleFile(field -> text(conference, field), slots);
  }

  /** A schedule comes from the internet, so it may make the parser open nothing. */
  private static DocumentBuilder parser() {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, "");
      factory.setAttribute("jdk.xml.maxElementDepth", "100");
      DocumentBuilder parser = factory.newDocumentBuilder();
      parser.setErrorHandler(new DefaultHandler());
      return parser;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException("every Java has this parser", e);
    }
  }

  private static String text(Element element, String field) {
    return Row.tidy(raw(element, field));
  }

  private static String raw(Element element, String field) {
    List<Element> children = children(element, field);
    return children.isEmpty() ? element.getAttribute(field) : children.get(0).getTextContent();
  }

  private static List<Element> children(Element parent, String name) {
    List<Element> found = new ArrayList<>();
    for (Node each = parent.getFirstChild(); each != null; each = each.getNextSibling()) {
      if (each instanceof Element child && child.getTagName().equals(name)) found.add(child);
    }
    return found;
  }
}
