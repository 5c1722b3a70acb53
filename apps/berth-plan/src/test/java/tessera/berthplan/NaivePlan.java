package tessera.berthplan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A reference model of the berth plan's rules, written as simply as possible. It copies the whole
 * plan and compares all pairs of calls.
 */
final class NaivePlan {
  private ObjectNode state;

  NaivePlan(JsonNode state) {
    this.state = (ObjectNode) state;
  }

  JsonNode state() {
    return state;
  }

  /** Returns the reason for rejecting the edit, or empty if it was applied. */
  Optional<String> apply(JsonNode ops, int seq) {
    ObjectNode next = state.deepCopy();
    for (JsonNode op : ops) {
      Optional<String> reason = run(op, next, seq);
      if (reason.isPresent()) {
        return reason;
      }
    }
    Optional<String> reason = check(next);
    if (reason.isEmpty()) {
      state = withoutEmptyOptions(next);
    }
    return reason;
  }

  private static ObjectNode withoutEmptyOptions(ObjectNode plan) {
    if (plan.path("timeZone").asString("").isEmpty()) {
      plan.remove("timeZone");
    }
    for (JsonNode call : plan.get("calls")) {
      if (call.path("fields").isEmpty()) {
        ((ObjectNode) call).remove("fields");
      }
    }
    return plan;
  }

  private Optional<String> run(JsonNode op, ObjectNode next, int seq) {
    ObjectNode calls = next.withObjectProperty("calls");
    String kind = op.get("op").asString();
    if (kind.equals("equip")) {
      if (op.has("timeZone")) {
        next.set("timeZone", op.get("timeZone"));
      }
      return equip(next.withArrayProperty("berths"), op.path("addBerths"), op.path("removeBerths"))
          .or(
              () ->
                  equip(
                      next.withArrayProperty("cranes"),
                      op.path("addCranes"),
                      op.path("removeCranes")));
    }
    if (kind.equals("book")) {
      String id = op.get("call").get("id").asString();
      if (calls.has(id)) {
        return Optional.of("exists");
      }
      ObjectNode call = calls.putObject(id).put("vessel", "").put("note", "");
      call.putArray("cranes");
      call.setAll((ObjectNode) op.get("call")).put("version", seq);
      return Optional.empty();
    }
    String id = op.get("id").asString();
    if (!calls.has(id)) {
      return Optional.of("missing");
    }
    JsonNode versionBefore = state.path("calls").path(id).path("version");
    if (op.has("ifVersion") && !op.get("ifVersion").equals(versionBefore)) {
      return Optional.of("changed");
    }
    if (kind.equals("cancel")) {
      calls.remove(id);
    } else {
      calls.withObjectProperty(id).setAll((ObjectNode) op.get("set")).put("version", seq);
    }
    return Optional.empty();
  }

  private static Optional<String> equip(ArrayNode names, JsonNode add, JsonNode remove) {
    for (JsonNode name : add) {
      if (items(names).contains(name)) {
        return Optional.of("exists");
      }
      names.add(name);
    }
    for (JsonNode name : remove) {
      if (!items(names).contains(name)) {
        return Optional.of("missing");
      }
      names.remove(items(names).indexOf(name));
    }
    return Optional.empty();
  }

  private static Optional<String> check(JsonNode plan) {
    List<JsonNode> calls = items(plan.get("calls"));
    if (calls.stream().anyMatch(call -> call.get("start").asLong() >= call.get("end").asLong())) {
      return Optional.of("bad_window");
    }
    for (JsonNode call : calls) {
      if (!items(plan.get("berths")).contains(call.get("berth"))
          || !items(plan.get("cranes")).containsAll(items(call.get("cranes")))) {
        return Optional.of("unequipped");
      }
    }
    for (int i = 0; i < calls.size(); i++) {
      for (int j = 0; j < i; j++) {
        if (collide(calls.get(i), calls.get(j))) {
          return Optional.of("overlap");
        }
      }
    }
    return Optional.empty();
  }

  private static boolean collide(JsonNode a, JsonNode b) {
    return a.get("start").asLong() < b.get("end").asLong()
        && b.get("start").asLong() < a.get("end").asLong()
        && (a.get("berth").equals(b.get("berth"))
            || items(a.get("cranes")).stream().anyMatch(items(b.get("cranes"))::contains));
  }

  private static List<JsonNode> items(JsonNode container) {
    var items = new ArrayList<JsonNode>();
    container.forEach(items::add);
    return items;
  }
}
