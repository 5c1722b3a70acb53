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
  /** What the operations on a call may take beyond its shortest text in a state. */
  private static final int FRAME_BYTES = 64;

  private final Parser.Contents from;
  private final Parser.Contents to;
  private final Map<Utf8Text, Call> before;
  private final List<Call> dropped;
  private final Renumbering berths;
  private final Renumbering cranes;

  /** The calls of {@link #to} that are new, differ, or have a name that passes to another piece. */
  private final List<Call> written;

  PlanDiff(Parser.Contents from, Parser.Contents to) {
    this.from = from;
    this.to = to;
    this.before = byId(from.calls());
    Map<Utf8Text, Call> after = byId(to.calls());
    this.dropped = from.calls().stream().filter(call -> !after.containsKey(call.id())).toList();
    this.berths = Renumbering.between(from, to, EquipmentKind.BERTH);
    this.cranes = Renumbering.between(from, to, EquipmentKind.CRANE);
    this.written = to.calls().stream().filter(this::isWritten).toList();
  }

  static Map<Utf8Text, Call> byId(List<Call> calls) {
    return calls.stream().collect(Collectors.toMap(Call::id, call -> call));
  }

  private boolean isWritten(Call call) {
    return !Call.areAlike(before.get(call.id()), call)
        || berths.marksAPieceOf(call)
        || cranes.marksAPieceOf(call);
  }

  List<byte[]> steps(int maxBytes, long stateBytes) {
    long mostBytes = stateBytes + (long) FRAME_BYTES * (dropped.size() + written.size());
    var atomic = new Steps(Integer.MAX_VALUE, mostBytes);
    dropped.forEach(call -> atomic.add(cancel(call)));
    addEquipping(atomic, guardOfReused(from));
    for (Call call : written) {
      Call old = before.get(call.id());
      atomic.add(old == null ? book(call) : amend(old, call));
    }
    List<byte[]> one = atomic.finish();
    return one.isEmpty() || one.get(0).length <= maxBytes
        ? one
        : inSteps(new Steps(maxBytes, mostBytes));
  }

  private List<byte[]> inSteps(Steps steps) {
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
    if (set.isEmpty()) {
      set.put("berth", call.berth().toString());
    }
    return CallJson.bytesOf(guarded("amend", old).set("set", set));
  }

  /** A call may be given a reused name only by an edit that says which list it has seen. */
  private @Nullable ObjectNode guardOfReused(Parser.Contents seen) {
    ObjectNode guard = op("equip");
    for (Renumbering it : List.of(berths, cranes)) {
      var marked = new HashSet<>(from.reused(it.kind()));
      marked.addAll(it.toMark());
      if (written.stream()
          .anyMatch(call -> !Collections.disjoint(marked, call.pieces(it.kind())))) {
        guard.set("if" + listOf(it), CallJson.names(seen.names(it.kind())));
      }
    }
    return guard.size() > 1 ? guard : null;
  }

  /**
   * New names go last, so a list gets another order by removing names and adding them again. An
   * operation between those two marks the names that pass to other pieces, by doing both.
   */
  private void addEquipping(Steps steps, @Nullable ObjectNode guard) {
    ObjectNode removal = guard != null ? guard : op("equip");
    ObjectNode marking = op("equip");
    ObjectNode addition = op("equip");
    Op.Equip was = from.equipment();
    Op.Equip wanted = to.equipment();
    changeList(berths, removal, marking, addition);
    changeList(cranes, removal, marking, addition);
    if (!zoneOf(was).equals(zoneOf(wanted))) {
      addition.put("ifTimeZone", zoneOf(was)).put("timeZone", zoneOf(wanted));
    }
    String ops =
        Stream.of(removal, marking, addition)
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

  private static String listOf(Renumbering renumbering) {
    return renumbering.kind() == EquipmentKind.BERTH ? "Berths" : "Cranes";
  }

  private void changeList(
      Renumbering renumbering, ObjectNode removal, ObjectNode marking, ObjectNode addition) {
    String kind = listOf(renumbering);
    List<Utf8Text> was = from.names(renumbering.kind());
    List<Utf8Text> wanted = to.names(renumbering.kind());
    List<Utf8Text> passed = List.copyOf(renumbering.toMark());
    var removed = new ArrayList<Utf8Text>();
    int staying = 0;
    for (Utf8Text name : was) {
      if (staying < wanted.size()
          && wanted.get(staying).equals(name)
          && !renumbering.toMark().contains(name)) {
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
    if (!passed.isEmpty()) {
      marking.set("if" + kind, CallJson.names(was));
      marking.set("add" + kind, CallJson.names(passed));
      marking.set("remove" + kind, CallJson.names(passed));
    }
    if (!added.isEmpty()) {
      addition.set("add" + kind, CallJson.names(added));
    }
  }
}
