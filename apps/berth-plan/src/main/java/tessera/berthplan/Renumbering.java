package tessera.berthplan;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The names that may mean other berths, or other cranes, in one plan than in another. A mark does
 * not say how often its name has passed on, so in a changed list all marked names are in doubt.
 *
 * @param toMark the names that a diff must mark: new marks, and marked names of a changed list that
 *     have another place or other calls
 * @param doubtful those, and all other names that may have passed on
 */
record Renumbering(EquipmentKind kind, Set<Utf8Text> toMark, Set<Utf8Text> doubtful) {
  static Renumbering between(Parser.Contents from, Parser.Contents to, EquipmentKind kind) {
    Map<Utf8Text, Integer> oldPlaces = new HashMap<>();
    from.names(kind).forEach(name -> oldPlaces.put(name, oldPlaces.size()));
    Set<Utf8Text> wasMarked = new HashSet<>(from.reused(kind));
    Set<Utf8Text> isMarked = new HashSet<>(to.reused(kind));
    Set<Utf8Text> toMark = new LinkedHashSet<>();
    Set<Utf8Text> doubtful = new HashSet<>();
    List<Utf8Text> names = to.names(kind);
    boolean isRelisted = !names.equals(from.names(kind));
    Set<Utf8Text> changedHands = isRelisted ? namesThatCallsChange(from, to, kind) : Set.of();
    for (int place = 0; place < names.size(); place++) {
      Utf8Text name = names.get(place);
      boolean hasPassedAgain =
          oldPlaces.getOrDefault(name, -1) != place || changedHands.contains(name);
      if (wasMarked.contains(name) ? hasPassedAgain : isMarked.contains(name)) {
        toMark.add(name);
        doubtful.add(name);
      } else if (wasMarked.contains(name) && (isRelisted || !isMarked.contains(name))) {
        doubtful.add(name);
      }
    }
    return new Renumbering(kind, toMark, doubtful);
  }

  private static Set<Utf8Text> namesThatCallsChange(
      Parser.Contents from, Parser.Contents to, EquipmentKind kind) {
    Map<Utf8Text, Call> before = PlanDiff.byId(from.calls());
    var names = new HashSet<Utf8Text>();
    for (Call call : to.calls()) {
      Call old = before.get(call.id());
      if (old != null && !old.pieces(kind).equals(call.pieces(kind))) {
        names.addAll(old.pieces(kind));
        names.addAll(call.pieces(kind));
      }
    }
    return names;
  }

  boolean marksAPieceOf(Call call) {
    return !Collections.disjoint(toMark, call.pieces(kind));
  }

  boolean leavesInDoubt(Call call) {
    return !Collections.disjoint(doubtful, call.pieces(kind));
  }
}
