package tessera.torture.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import tools.jackson.databind.JsonNode;

/** Compares operations as they were sent with operations as a server shows them. */
public final class Ops {
  private Ops() {}

  /** A digest that ignores the order of fields, and whether an empty field is spelled out. */
  public static long digest(JsonNode ops) {
    return digest(ops, false);
  }

  private static long digest(JsonNode node, boolean emptyMatters) {
    var digest = Hashing.komihash5_0().hashStream();
    if (node.isArray()) {
      node.forEach(element -> digest.putLong(digest(element, false)));
    } else if (node.isObject()) {
      long sum = 0;
      for (var field : node.properties()) {
        // In an amendment's "set", an empty value clears the field.
        if (emptyMatters || !isEmpty(field.getValue())) {
          long value = digest(field.getValue(), field.getKey().equals("set"));
          sum += digest.reset().putString(field.getKey()).putLong(value).getAsLong();
        }
      }
      return sum;
    } else {
      digest.putBoolean(node.isString()).putString(node.asString(""));
    }
    return digest.getAsLong();
  }

  private static boolean isEmpty(JsonNode value) {
    return value.isArray() ? value.isEmpty() : value.isString() && value.stringValue().isEmpty();
  }
}
