package tessera.sim.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A reference model of the berth plan, written from the API's description without regard for speed:
 * every edit copies the plan and compares each pair of calls. Simulated plans never come close to
 * being {@code full}.
 */
record NaivePlan(List<Object> berths, List<Object> cranes, Map<String, Map<String, Object>> calls) {
  /** The plan after an edit, if {@code objections}, every reason that could reject it, is empty. */
  record Outcome(NaivePlan plan, Set<String> objections) {}

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_LONG_FOR_INTS).build();
  private static final TypeReference<Map<String, Object>> OBJECT = new TypeReference<>() {};
  private static final TypeReference<List<Map<String, Object>>> OBJECTS = new TypeReference<>() {};

  static NaivePlan parse(byte[] json) {
    Map<String, Object> fields = JSON.readValue(json, OBJECT);
    var calls = new HashMap<String, Map<String, Object>>();
    object(fields, "calls").forEach((id, call) -> calls.put(id, withDefaults(cast(call))));
    return new NaivePlan(list(fields, "berths"), list(fields, "cranes"), calls);
  }

  Outcome apply(byte[] opsJson, long seq) {
    return apply(opsJson, seq, this);
  }

  /** Tests the edit's versions against those of another plan. */
  Outcome apply(byte[] opsJson, long seq, NaivePlan versions) {
    var next =
        new NaivePlan(new ArrayList<>(berths), new ArrayList<>(cranes), new HashMap<>(calls));
    for (Map<String, Object> op : JSON.readValue(opsJson, OBJECTS)) {
      String objection = next.perform(op, seq, versions);
      if (objection != null) {
        return new Outcome(this, Set.of(objection));
      }
    }
    Set<String> objections = next.objections();
    return new Outcome(objections.isEmpty() ? next : this, objections);
  }

  /** Returns the plan in which each later version is the new one. */
  NaivePlan renewed(long certainSeq, long version) {
    var next = new HashMap<>(calls);
    calls.forEach(
        (id, call) -> {
          if (number(call, "version") > certainSeq) {
            var renewed = new HashMap<>(call);
            renewed.put("version", version);
            next.put(id, renewed);
          }
        });
    return new NaivePlan(berths, cranes, next);
  }

  /**
   * Returns what the operations name, and where each of those calls is before and after each
   * operation.
   */
  EditFootprint reach(byte[] opsJson) {
    var reach = new EditFootprint();
    var latest = new HashMap<>(calls);
    for (Map<String, Object> op : JSON.readValue(opsJson, OBJECTS)) {
      if (text(op, "op").equals("equip")) {
        Stream.of("addBerths", "removeBerths", "addCranes", "removeCranes")
            .flatMap(field -> list(op, field).stream())
            .forEach(name -> reach.addUse(name, Long.MIN_VALUE, Long.MAX_VALUE));
        continue;
      }
      String id = text(op.containsKey("call") ? object(op, "call") : op, "id");
      reach.addCall(id);
      addUses(latest.get(id), reach);
      if (op.containsKey("call")) {
        latest.put(id, object(op, "call"));
      } else if (latest.containsKey(id)) {
        var amended = new HashMap<>(latest.get(id));
        amended.putAll(object(op, "set"));
        latest.put(id, amended);
      }
      addUses(latest.get(id), reach);
    }
    return reach;
  }

  private static void addUses(@Nullable Map<String, Object> call, EditFootprint reach) {
    if (call != null) {
      Stream.concat(Stream.of(text(call, "berth")), list(call, "cranes").stream())
          .forEach(name -> reach.addUse(name, number(call, "start"), number(call, "end")));
    }
  }

  private @Nullable String perform(Map<String, Object> op, long seq, NaivePlan before) {
    String kind = text(op, "op");
    if (kind.equals("equip")) {
      String objection = equip(berths, list(op, "addBerths"), list(op, "removeBerths"));
      return objection != null
          ? objection
          : equip(cranes, list(op, "addCranes"), list(op, "removeCranes"));
    }
    if (kind.equals("book")) {
      Map<String, Object> call = withDefaults(object(op, "call"));
      call.put("version", seq);
      return calls.putIfAbsent(text(call, "id"), call) == null ? null : "exists";
    }
    String id = text(op, "id");
    Map<String, Object> call = calls.remove(id);
    if (call == null) {
      return "missing";
    }
    Object expected = op.get("ifVersion");
    if (expected != null
        && !expected.equals(before.calls.getOrDefault(id, Map.of()).get("version"))) {
      return "changed";
    }
    if (kind.equals("amend")) {
      var amended = new HashMap<>(call);
      amended.putAll(object(op, "set"));
      amended.put("version", seq);
      calls.put(id, amended);
    }
    return null;
  }

  private static @Nullable String equip(List<Object> held, List<Object> add, List<Object> remove) {
    if (!Collections.disjoint(held, add)) {
      return "exists";
    }
    held.addAll(add);
    if (!held.containsAll(remove)) {
      return "missing";
    }
    held.removeAll(remove);
    return null;
  }

  private Set<String> objections() {
    var objections = new TreeSet<String>();
    var earlier = new ArrayList<Map<String, Object>>();
    for (Map<String, Object> call : calls.values()) {
      if (number(call, "start") >= number(call, "end")) {
        objections.add("bad_window");
      }
      if (!berths.contains(text(call, "berth")) || !cranes.containsAll(list(call, "cranes"))) {
        objections.add("unequipped");
      }
      for (Map<String, Object> other : earlier) {
        if (collide(call, other)) {
          objections.add("overlap");
        }
      }
      earlier.add(call);
    }
    return objections;
  }

  private static boolean collide(Map<String, Object> a, Map<String, Object> b) {
    return number(a, "start") < number(b, "end")
        && number(b, "start") < number(a, "end")
        && (text(a, "berth").equals(text(b, "berth"))
            || !Collections.disjoint(list(a, "cranes"), list(b, "cranes")));
  }

  private static Map<String, Object> withDefaults(Map<String, Object> call) {
    var whole = new HashMap<String, Object>(Map.of("vessel", "", "cranes", List.of(), "note", ""));
    whole.putAll(call);
    return whole;
  }

  private static String text(Map<String, Object> fields, String name) {
    return (String) requireNonNull(fields.get(name), name);
  }

  private static long number(Map<String, Object> fields, String name) {
    return (Long) requireNonNull(fields.get(name), name);
  }

  private static List<Object> list(Map<String, Object> fields, String name) {
    return cast(fields.getOrDefault(name, List.of()));
  }

  private static Map<String, Object> object(Map<String, Object> fields, String name) {
    return cast(fields.getOrDefault(name, Map.of()));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // JSON of a known shape.
  private static <T> T cast(Object value) {
    return (T) value;
  }
}
