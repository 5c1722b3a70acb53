package tessera.sim.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Everything that an edit might touch: port calls by name, and equipment over time intervals. */
final class EditFootprint {
  private record Use(Object equipment, long start, long end) {}

  private final Set<String> calls = new HashSet<>();
  private final List<Use> uses = new ArrayList<>();

  void addCall(String id) {
    calls.add(id);
  }

  /** Simulated berths and cranes never share a name. */
  void addUse(Object equipment, long start, long end) {
    uses.add(new Use(equipment, start, end));
  }

  boolean sharesCall(EditFootprint other) {
    return !Collections.disjoint(calls, other.calls);
  }

  boolean meets(EditFootprint other) {
    return sharesCall(other)
        || uses.stream().anyMatch(a -> other.uses.stream().anyMatch(b -> overlap(a, b)));
  }

  private static boolean overlap(Use a, Use b) {
    return a.equipment.equals(b.equipment) && a.start < b.end && b.start < a.end;
  }
}
