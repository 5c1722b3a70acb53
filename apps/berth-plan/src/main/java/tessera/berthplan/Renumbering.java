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
 * not say how often its name has passed on, so a marked name at another place counts too.
 *
 * @param toMark the names that a diff between the plans must mark as reused
 * @param doubtful those, and the names that lose their mark, which no edit can take off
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
    for (int place = 0; place < names.size(); place++) {
      Utf8Text name = names.get(place);
      if (wasMarked.contains(name)
          ? oldPlaces.getOrDefault(name, -1) != place
          : isMarked.contains(name)) {
        toMark.add(name);
        doubtful.add(name);
      } else if (wasMarked.contains(name) && !isMarked.contains(name)) {
        doubtful.add(name);
      }
    }
    return new Renumbering(kind, toMark, doubtful);
  }

  boolean marksAPieceOf(Call call) {
    return !Collections.disjoint(toMark, call.pieces(kind));
  }

  boolean leavesInDoubt(Call call) {
    return !Collections.disjoint(doubtful, call.pieces(kind));
  }
}
