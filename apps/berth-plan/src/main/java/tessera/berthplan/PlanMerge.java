package tessera.berthplan;

import static tessera.berthplan.EquipmentKind.BERTH;
import static tessera.berthplan.EquipmentKind.CRANE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;
import tessera.app.ConflictException;

/**
 * A three-way merge of plans. A call is one unit, since its times, its berth and its note are
 * chosen together. Versions do not count, so a call that was changed and put back is in nobody's
 * way.
 */
final class PlanMerge {
  private final Parser.Contents from;
  private final Parser.Contents to;
  private final Parser.Contents present;
  private final Map<Utf8Text, Call> before;
  private final Map<Utf8Text, Call> after;

  PlanMerge(Parser.Contents from, Parser.Contents to, Parser.Contents present) {
    this.from = from;
    this.to = to;
    this.present = present;
    this.before = PlanDiff.byId(from.calls());
    this.after = PlanDiff.byId(to.calls());
  }

  Parser.Contents result() {
    List<Call> calls = calls();
    List<Utf8Text> berths = names(BERTH);
    List<Utf8Text> cranes = names(CRANE);
    var quay = new Op.Equip(berths, List.of(), cranes, List.of(), timeZone(), QuayGuard.NONE);
    var merged = new Parser.Contents(quay, calls, reused(BERTH, berths), reused(CRANE, cranes));
    try {
      var unused = BerthPlanApp.fill(new BerthPlan(), merged);
    } catch (BadInputException e) {
      throw new ConflictException("the result is " + e.getMessage());
    }
    return merged;
  }

  PlanChange.Choices choices() {
    return new PlanChange.Choices(reusedNamesChosenIn(to), reusedNamesChosenIn(present));
  }

  private Set<String> reusedNamesChosenIn(Parser.Contents plan) {
    List<Call> placed = plan.calls().stream().filter(this::isNew).toList();
    return PlanChange.titlesOf(reusedNamesOf(placed, BERTH), reusedNamesOf(placed, CRANE));
  }

  private List<Utf8Text> reusedNamesOf(List<Call> calls, EquipmentKind kind) {
    var marked = new HashSet<>(from.reused(kind));
    return calls.stream()
        .flatMap(call -> call.pieces(kind).stream())
        .filter(marked::remove)
        .toList();
  }

  private List<Call> calls() {
    var calls = new LinkedHashMap<Utf8Text, Call>();
    present.calls().forEach(call -> calls.put(call.id(), call));
    for (Call old : from.calls()) {
      if (!after.containsKey(old.id())) {
        requireAsBefore(old, calls.remove(old.id()));
      }
    }
    for (Call call : to.calls()) {
      if (isNew(call)) {
        requireAsBefore(call, calls.put(call.id(), call));
      }
    }
    return List.copyOf(calls.values());
  }

  private boolean isNew(Call call) {
    return !Call.areAlike(before.get(call.id()), call);
  }

  private void requireAsBefore(Call call, @Nullable Call now) {
    Call old = before.get(call.id());
    if (now == null && old != null) {
      throw new ConflictException(old.title() + " has been cancelled or moved away since");
    } else if (now != null && !Call.areAlike(old, now)) {
      String verb = old == null ? "booked" : "changed";
      throw new ConflictException("edit " + now.version() + " has " + verb + " " + now.title());
    }
  }

  private List<Utf8Text> names(EquipmentKind kind) {
    Renumbering ours = Renumbering.between(from, to, kind);
    Renumbering theirs = Renumbering.between(from, present, kind);
    requireNoNewCalls(present, ours, "was placed by a name that would then mean another ");
    requireNoNewCalls(to, theirs, "would be placed by a name that now means another ");
    List<Utf8Text> was = from.names(kind);
    List<Utf8Text> wanted = to.names(kind);
    if (was.equals(wanted) && ours.toMark().isEmpty()) {
      return present.names(kind);
    } else if (was.equals(present.names(kind)) && theirs.toMark().isEmpty()) {
      return wanted;
    }
    // Both have changed the list, which goes well only if names are just removed and appended.
    var kept = new ArrayList<>(was);
    kept.retainAll(new HashSet<>(wanted));
    var removed = new HashSet<>(was);
    kept.forEach(removed::remove);
    Set<Utf8Text> names = new LinkedHashSet<>(present.names(kind));
    boolean isSimple =
        ours.doubtful().isEmpty()
            && theirs.doubtful().isEmpty()
            && wanted.subList(0, kept.size()).equals(kept)
            && removed.stream().allMatch(names::remove)
            && wanted.subList(kept.size(), wanted.size()).stream().allMatch(names::add);
    if (!isSimple) {
      throw new ConflictException("the " + kind + "s have been changed since");
    }
    return List.copyOf(names);
  }

  private void requireNoNewCalls(Parser.Contents plan, Renumbering renumbering, String why) {
    for (Call call : plan.calls()) {
      if (renumbering.leavesInDoubt(call) && isNew(call)) {
        throw new ConflictException(call.title() + " " + why + renumbering.kind());
      }
    }
  }

  private List<Utf8Text> reused(EquipmentKind kind, List<Utf8Text> names) {
    var marked = new HashSet<>(present.reused(kind));
    marked.addAll(Renumbering.between(from, to, kind).toMark());
    return names.stream().filter(marked::contains).toList();
  }

  private @Nullable Utf8Text timeZone() {
    String was = PlanDiff.zoneOf(from.equipment());
    if (was.equals(PlanDiff.zoneOf(to.equipment()))) {
      return present.equipment().timeZone();
    } else if (was.equals(PlanDiff.zoneOf(present.equipment()))) {
      return to.equipment().timeZone();
    }
    throw new ConflictException("the time zone has been changed since");
  }
}
