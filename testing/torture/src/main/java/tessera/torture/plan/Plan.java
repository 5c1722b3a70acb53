package tessera.torture.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One state of a berth plan in the checker's reference model. */
public record Plan(List<String> berths, List<String> cranes, SortedMap<String, Call> calls)
    implements Model {
  private static final int MAX_CALLS = 10_000;
  private static final int MAX_EQUIPMENT = 1_000;

  /**
   * What an edit would lead to.
   *
   * @param objections every reason that is true of the edit, since the contract does not say which
   *     of several a server gives; empty if it applies
   */
  public record Result(Plan plan, Set<String> objections) implements Outcome {
    @Override
    public Plan state() {
      return plan;
    }
  }

  /** Reads a board's {@code state}, or its {@code init}. */
  public static Plan parse(JsonNode state) {
    var calls = new TreeMap<String, Call>();
    for (var field : state.path("calls").properties()) {
      var call = field.getValue();
      calls.put(field.getKey(), Call.parse(call, Json.number(call, "version")));
    }
    return new Plan(Json.strings(state.path("berths")), Json.strings(state.path("cranes")), calls);
  }

  @Override
  public Result apply(JsonNode ops, long seq) {
    var next = new Plan(new ArrayList<>(berths), new ArrayList<>(cranes), new TreeMap<>(calls));
    var objections = new TreeSet<String>();
    for (var op : ops) {
      switch (Json.text(op, "op")) {
        case "book" -> {
          var call = Call.parse(op.path("call"), seq);
          if (next.calls.put(call.id(), call) != null) {
            objections.add("exists");
          }
        }
        case "amend", "cancel" -> rewrite(op, seq, next.calls, objections);
        case "equip" -> {
          equip(next.berths, op.path("addBerths"), op.path("removeBerths"), objections);
          equip(next.cranes, op.path("addCranes"), op.path("removeCranes"), objections);
        }
        default -> objections.add("malformed");
      }
    }
    next.inspect(seq, objections);
    return new Result(next, objections);
  }

  private void rewrite(JsonNode op, long seq, Map<String, Call> next, Set<String> objections) {
    String id = Json.text(op, "id");
    var call = next.remove(id);
    if (call == null) {
      objections.add("missing");
      return;
    }
    var before = calls.get(id);
    if (op.has("ifVersion")
        && (before == null || before.version() != Json.number(op, "ifVersion"))) {
      objections.add("changed");
    }
    if (Json.text(op, "op").equals("amend")) {
      next.put(id, call.with(op.path("set"), seq));
    }
  }

  private static void equip(
      List<String> names, JsonNode add, JsonNode remove, Set<String> objections) {
    for (String name : Json.strings(remove)) {
      if (!names.remove(name)) {
        objections.add("missing");
      }
    }
    for (String name : Json.strings(add)) {
      if (names.contains(name)) {
        objections.add("exists");
      }
      names.add(name);
    }
  }

  private void inspect(long seq, Set<String> objections) {
    if (calls.size() > MAX_CALLS || Math.max(berths.size(), cranes.size()) > MAX_EQUIPMENT) {
      objections.add("full");
    }
    for (var call : calls.values()) {
      if (!berths.contains(call.berth()) || !cranes.containsAll(call.cranes())) {
        objections.add("unequipped");
      }
      if (call.start() >= call.end()) {
        objections.add("bad_window");
      }
      if (call.version() == seq && collides(call)) {
        objections.add("overlap");
      }
    }
  }

  private boolean collides(Call call) {
    return calls.values().stream()
        .anyMatch(other -> !other.id().equals(call.id()) && call.collidesWith(other));
  }

  /** Whether a call could be added, or moved, without overlapping another. */
  public boolean hasRoomFor(JsonNode call) {
    return !collides(Call.parse(call, 0));
  }

  @Override
  public SortedMap<String, Call> calls() {
    return Collections.unmodifiableSortedMap(calls);
  }

  @Override
  public long digest() {
    var digest = Hashing.komihash5_0().hashStream();
    berths.forEach(digest::putString);
    digest.putInt(berths.size());
    cranes.forEach(digest::putString);
    calls.forEach((id, call) -> digest.putString(id).putLong(call.digest()));
    return digest.getAsLong();
  }

  public ObjectNode toJson() {
    var state = Json.object();
    state.set("berths", Json.array(berths));
    state.set("cranes", Json.array(cranes));
    var byId = state.putObject("calls");
    calls.forEach((id, call) -> byId.set(id, call.toJson()));
    return state;
  }
}
