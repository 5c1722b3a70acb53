package tessera.berthplan;

import java.util.Optional;
import tessera.app.Rejection;

/** Every reason for which an edit of a berth plan is rejected, and what the planner is told. */
final class Rejections {
  static final String FULL = "full";

  private Rejections() {}

  static Optional<Rejection> exists(Object kind, Utf8Text name) {
    return of("exists", kind + " '" + name + "' is on the board already");
  }

  static Optional<Rejection> missing(Object kind, Utf8Text name) {
    return of("missing", kind + " '" + name + "' is not on the board");
  }

  static Optional<Rejection> changed(Utf8Text id, long version, long ifVersion) {
    return of("changed", "call '" + id + "' is at version " + version + ", not " + ifVersion);
  }

  static Optional<Rejection> changed(String subjectAndVerb) {
    return of("changed", subjectAndVerb + " been changed since");
  }

  static Optional<Rejection> reused(EquipmentKind kind, Utf8Text name) {
    String guard = kind == EquipmentKind.BERTH ? "ifBerths" : "ifCranes";
    return of(
        "changed",
        kind + " '" + name + "' had its name from another, so an edit that uses it needs " + guard);
  }

  static Optional<Rejection> hadNoVersion(Utf8Text id) {
    return of("changed", "call '" + id + "' had no version before this edit");
  }

  static Optional<Rejection> full(int limit, String things) {
    return of(FULL, "a board holds at most " + limit + " " + things);
  }

  static Optional<Rejection> held(String what) {
    return of(Rejection.HELD, what + " is held by a multi-board edit that is under way; try again");
  }

  static Optional<Rejection> badWindow(Call call) {
    return of(
        "bad_window",
        "call '" + call.id() + "' must start before it ends: " + window(call.start(), call.end()));
  }

  static Optional<Rejection> unequipped(Utf8Text id, EquipmentKind kind, Utf8Text name) {
    return of(
        "unequipped",
        "call '" + id + "' needs " + kind + " '" + name + "', which the board would lack");
  }

  static Optional<Rejection> overlap(Call call, EquipmentKind kind, Utf8Text name, Call other) {
    String both = "calls '" + call.id() + "' and '" + other.id() + "'";
    String when = window(Math.max(call.start(), other.start()), Math.min(call.end(), other.end()));
    return of("overlap", both + " would both hold " + kind + " '" + name + "' over " + when);
  }

  private static String window(long start, long end) {
    return "[" + start + ", " + end + ")";
  }

  private static Optional<Rejection> of(String reason, String message) {
    return Optional.of(new Rejection(reason, message));
  }
}
