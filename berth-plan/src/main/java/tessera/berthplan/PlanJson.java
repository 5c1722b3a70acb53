package tessera.berthplan;

import java.io.ByteArrayOutputStream;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;

/**
 * Writes a plan as compact JSON, and says what each part adds to its size without writing it. Every
 * part is counted with a comma, so a whole plan's count is up to three bytes too high.
 */
final class PlanJson {
  static final int EMPTY_BYTES = "{'berths':[],'cranes':[],'calls':{}}".length();

  private static final int CALL_FRAME_BYTES =
      ":{'id':,'vessel':,'berth':,'cranes':[],'start':,'end':,'note':,'version':},".length();

  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();

  private PlanJson() {}

  static byte[] write(Equipment berths, Equipment cranes, SortedIndex<Booking> calls, int bytes) {
    var buffer = new ByteArrayOutputStream(bytes);
    try (JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), buffer)) {
      out.writeStartObject();
      writeNames(out, "berths", berths.inOrder().stream().map(Resource::name).toList());
      writeNames(out, "cranes", cranes.inOrder().stream().map(Resource::name).toList());
      out.writeObjectPropertyStart("calls");
      calls.forEach(booking -> writeCall(out, booking.toCall()));
      out.writeEndObject();
      out.writeEndObject();
    }
    return buffer.toByteArray();
  }

  private static void writeCall(JsonGenerator out, Call call) {
    out.writeObjectPropertyStart(call.id());
    out.writeStringProperty("id", call.id());
    out.writeStringProperty("vessel", call.vessel());
    out.writeStringProperty("berth", call.berth());
    writeNames(out, "cranes", call.cranes());
    out.writeNumberProperty("start", call.start());
    out.writeNumberProperty("end", call.end());
    out.writeStringProperty("note", call.note());
    out.writeNumberProperty("version", call.version());
    out.writeEndObject();
  }

  private static void writeNames(JsonGenerator out, String field, List<String> names) {
    out.writeArrayPropertyStart(field);
    names.forEach(out::writeString);
    out.writeEndArray();
  }

  static int bytesOfEquipment(String name) {
    return bytesOf(name) + 1;
  }

  static int bytesOf(Call call) {
    int bytes = CALL_FRAME_BYTES + 2 * bytesOf(call.id()) + Math.max(0, call.cranes().size() - 1);
    for (String crane : call.cranes()) {
      bytes += bytesOf(crane);
    }
    bytes += bytesOf(call.vessel()) + bytesOf(call.berth()) + bytesOf(call.note());
    return bytes + bytesOf(call.start()) + bytesOf(call.end()) + bytesOf(call.version());
  }

  private static int bytesOf(long number) {
    return Long.toString(number).length();
  }

  private static int bytesOf(String text) {
    int bytes = "''".length();
    for (int i = 0; i < text.length(); i++) {
      bytes += bytesOf(text.charAt(i));
    }
    return bytes;
  }

  private static int bytesOf(char c) {
    return switch (c) {
      case '"', '\\', '\b', '\f', '\n', '\r', '\t' -> 2;
      default -> {
        if (c < 0x80) {
          yield c < ' ' ? 6 : 1;
        }
        yield c < 0x800 || Character.isSurrogate(c) ? 2 : 3;
      }
    };
  }
}
