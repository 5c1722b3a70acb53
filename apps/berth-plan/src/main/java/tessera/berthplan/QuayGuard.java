package tessera.berthplan;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;

/**
 * What an {@code equip} expects of the plan before its edit, as {@code ifVersion} does of a call. A
 * list is put in a new order by removing names and adding them again. Without a guard, that would
 * silently replace an order that another planner has just chosen. Null expects nothing.
 */
record QuayGuard(
    @Nullable List<Utf8Text> berths, @Nullable List<Utf8Text> cranes, @Nullable Utf8Text timeZone) {
  static final QuayGuard NONE = new QuayGuard(null, null, null);

  Optional<Rejection> check(BerthPlan plan) {
    if (berths != null && !isAs(berths, plan.berths())) {
      return Rejections.changed("the berths have");
    } else if (cranes != null && !isAs(cranes, plan.cranes())) {
      return Rejections.changed("the cranes have");
    } else if (timeZone != null && !timeZone.equals(plan.timeZone())) {
      return Rejections.changed("the time zone has");
    }
    return Optional.empty();
  }

  /** The sizes are compared first, so that the work is bounded by the length of the edit. */
  private static boolean isAs(List<Utf8Text> names, Equipment equipment) {
    return names.size() == equipment.size() && names.equals(equipment.inOrder());
  }
}
