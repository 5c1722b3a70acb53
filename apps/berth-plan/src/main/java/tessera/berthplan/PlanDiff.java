package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.app.Steps;
import tools.jackson.databind.node.ObjectNode;

/**
 * The edits that lead from one valid plan to another. One edit amends the calls that differ. If
 * that is too large, they are all cancelled and then booked again, so that each step leaves a valid
 * plan.
 */
final class PlanDiff {
  private final Parser.Contents from;
  private final Parser.Contents to;
  private final Map<Utf8Text, Call> before;
  private final List<Call> dropped;

  /** The calls of {@link #to} that are new or differ. */
  private final List<Call> written;

  PlanDiff(Parser.Contents from, Parser.Contents to) {
    this.from = from;
    this.to = to;
    this.before = byId(from.calls());
    Map<Utf8Text, Call> after = byId(to.calls());
    this.dropped = from.calls().stream().filter(call -> !after.containsKey(call.id())).toList();
    this.written = to.calls().stream().filter(call -> !isAs(before.get(call.id()), call)).toList();
  }

  static Map<Utf8Text, Call> byId(List<Call> calls) {
    return calls.stream().collect(Collectors.toMap(Call::id, call -> call));
  }

  private static boolean isAs(@Nullable Call old, Call call) {
    return old != null && old.equals(call.withVersion(old.version()));
  }

  List<byte[]> steps(int maxBytes) {
    var atomic = new Steps(Integer.MAX_VALUE);
    dropped.forEach(call -> atomic.add(cancel(call)));
    addEquipping(atomic, guardOfReused(from));
    for (Call call : written) {
      Call old = before.get(call.id());
      atomic.add(old == null ? book(call) : amend(old, call));
    }
    List<byte[]> one = atomic.finish();
    return one.isEmpty() || one.get(0).length <= maxBytes ? one : inSteps(maxBytes);
  }

  private List<byte[]> inSteps(int maxBytes) {
    var steps = new Steps(maxBytes);
    dropped.forEach(call -> steps.add(cancel(call)));
    for (Call call : written) {
      Call old = before.get(call.id());
      if (old != null) {
        steps.add(cancel(old));
      }
    }
    addEquipping(steps, null);
    ObjectNode guard = guardOfReused(to);
    if (guard != null) {
      steps.beginEachWith(CallJson.bytesOf(guard));
    }
    written.forEach(call -> steps.add(book(call)));
    return steps.finish();
  }

  private static ObjectNode op(String kind) {
    return CallJson.object().put("op", kind);
  }

  private static ObjectNode guarded(String kind, Call old) {
    return op(kind).put("id", old.id().toString()).put("ifVersion", old.version());
  }

  private static byte[] cancel(Call old) {
    return CallJson.bytesOf(guarded("cancel", old));
  }

  private static byte[] book(Call call) {
    return CallJson.bytesOf(op("book").set("call", CallJson.of(call)));
  }

  private static byte[] amend(Call old, Call call) {
    ObjectNode was = CallJson.of(old).set("fields", CallJson.fields(old.fields()));
    ObjectNode set = CallJson.of(call).set("fields", CallJson.fields(call.fields()));
    set.properties().removeIf(field -> field.getValue().equals(was.get(field.getKey())));
    return CallJson.bytesOf(guarded("amend", old).set("set", set));
  }

  /** A call may be given a reused name only by an edit that says which list it has seen. */
  private @Nullable ObjectNode guardOfReused(Parser.Contents seen) {
    var berths = new HashSet<>(from.reusedBerths());
    var cranes = new HashSet<>(from.reusedCranes());
    ObjectNode guard = op("equip");
    if (written.stream().anyMatch(call -> berths.contains(call.berth()))) {
      guard.set("ifBerths", CallJson.names(seen.equipment().addBerths()));
    }
    if (written.stream().flatMap(call -> call.cranes().stream()).anyMatch(cranes::contains)) {
      guard.set("ifCranes", CallJson.names(seen.equipment().addCranes()));
    }
    return guard.size() > 1 ? guard : null;
  }

  /**
   * New names go last, so a list gets another order by removing names and adding them again. That
   * takes two operations, since one that did both would pass the names to other pieces.
   */
  private void addEquipping(Steps steps, @Nullable ObjectNode guard) {
    ObjectNode removal = guard != null ? guard : op("equip");
    ObjectNode addition = op("equip");
    Op.Equip was = from.equipment();
    Op.Equip wanted = to.equipment();
    changeList("Berths", was.addBerths(), wanted.addBerths(), removal, addition);
    changeList("Cranes", was.addCranes(), wanted.addCranes(), removal, addition);
    if (!zoneOf(was).equals(zoneOf(wanted))) {
      addition.put("ifTimeZone", zoneOf(was)).put("timeZone", zoneOf(wanted));
    }
    String ops =
        Stream.of(removal, addition)
            .filter(op -> op.size() > 1)
            .map(ObjectNode::toString)
            .collect(joining(","));
    if (!ops.isEmpty()) {
      steps.add(ops.getBytes(UTF_8));
    }
  }

  static String zoneOf(Op.Equip quay) {
    return quay.timeZone() == null ? "" : quay.timeZone().toString();
  }

  private static void changeList(
      String kind,
      List<Utf8Text> was,
      List<Utf8Text> wanted,
      ObjectNode removal,
      ObjectNode addition) {
    var removed = new ArrayList<Utf8Text>();
    int staying = 0;
    for (Utf8Text name : was) {
      if (staying < wanted.size() && wanted.get(staying).equals(name)) {
        staying++;
      } else {
        removed.add(name);
      }
    }
    List<Utf8Text> added = wanted.subList(staying, wanted.size());
    if (!Collections.disjoint(new HashSet<>(removed), added)) {
      removal.set("if" + kind, CallJson.names(was));
    }
    if (!removed.isEmpty()) {
      removal.set("remove" + kind, CallJson.names(removed));
    }
    if (!added.isEmpty()) {
      addition.set("add" + kind, CallJson.names(added));
    }
  }
}
