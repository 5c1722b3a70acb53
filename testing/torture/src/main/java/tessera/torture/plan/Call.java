package tessera.torture.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Collections;
import java.util.List;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A ship's call, which holds its berth and cranes over {@code [start, end)}. */
public record Call(
    String id,
    String vessel,
    String berth,
    List<String> cranes,
    long start,
    long end,
    String note,
    long version) {

  static Call parse(JsonNode call, long version) {
    return new Call(Json.text(call, "id"), "", "", List.of(), 0, 0, "", 0).with(call, version);
  }

  /** This call with the fields that {@code set} names replaced. */
  Call with(JsonNode set, long newVersion) {
    return new Call(
        id,
        set.has("vessel") ? Json.text(set, "vessel") : vessel,
        set.has("berth") ? Json.text(set, "berth") : berth,
        set.has("cranes") ? Json.strings(set.path("cranes")) : cranes,
        set.has("start") ? Json.number(set, "start") : start,
        set.has("end") ? Json.number(set, "end") : end,
        set.has("note") ? Json.text(set, "note") : note,
        newVersion);
  }

  boolean collidesWith(Call other) {
    return start < other.end
        && other.start < end
        && (berth.equals(other.berth) || !Collections.disjoint(cranes, other.cranes));
  }

  long digest() {
    var digest = Hashing.komihash5_0().hashStream();
    digest.putString(id).putString(vessel).putString(berth).putString(note);
    cranes.forEach(digest::putString);
    return digest.putLong(start).putLong(end).putLong(version).getAsLong();
  }

  ObjectNode toJson() {
    var call = Json.object().put("id", id).put("vessel", vessel).put("berth", berth);
    call.set("cranes", Json.array(cranes));
    return call.put("start", start).put("end", end).put("note", note).put("version", version);
  }
}
