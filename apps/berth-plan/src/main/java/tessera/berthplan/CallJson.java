package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts calls to JSON trees, for the work that is on no edit's path. */
final class CallJson {
  private static final JsonMapper JSON = JsonMapper.shared();

  private CallJson() {}

  static ObjectNode object() {
    return JSON.createObjectNode();
  }

  static ArrayNode names(List<Utf8Text> names) {
    ArrayNode array = JSON.createArrayNode();
    names.forEach(name -> array.add(name.toString()));
    return array;
  }

  static ObjectNode fields(List<CustomField> fields) {
    ObjectNode object = object();
    fields.forEach(field -> object.put(field.name().toString(), field.value().toString()));
    return object;
  }

  /** Leaves out the version. */
  static ObjectNode of(Call call) {
    ObjectNode object = object().put("id", call.id().toString());
    object.put("vessel", call.vessel().toString()).put("berth", call.berth().toString());
    object.set("cranes", names(call.cranes()));
    object.put("start", call.start()).put("end", call.end()).put("note", call.note().toString());
    return call.fields().isEmpty() ? object : object.set("fields", fields(call.fields()));
  }

  static byte[] bytesOf(JsonNode json) {
    return json.toString().getBytes(UTF_8);
  }
}
