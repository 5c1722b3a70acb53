package tessera.torture.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The results of the rules. Passes are counted too, so that a promise that was never exercised is
 * reported as untested and not as kept.
 */
final class Findings {
  private static final int MAX_EXAMPLES = 4;

  /** The violations of one rule. */
  static final class Violation {
    long count;
    final List<String> examples = new ArrayList<>();
  }

  private final String scope;
  private final long[] tests = new long[Promise.values().length];
  private final Map<Promise, Map<String, Violation>> violationsByRule =
      new EnumMap<>(Promise.class);

  /** Findings about one board, or about the whole run. */
  Findings(String scope) {
    this.scope = scope;
  }

  /**
   * Tests one case of a promise.
   *
   * @param complaint says what went wrong, with a {@code %s} for each piece of evidence
   */
  @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not worth a dependency.
  boolean require(Promise promise, boolean kept, String complaint, Object... evidence) {
    tests[promise.ordinal()]++;
    if (!kept) {
      var violation = violation(promise, complaint);
      if (violation.count++ < MAX_EXAMPLES) {
        violation.examples.add(scope + ": " + complaint.formatted(evidence));
      }
    }
    return kept;
  }

  void addAll(Findings other) {
    for (var promise : Promise.values()) {
      tests[promise.ordinal()] += other.tests(promise);
      other
          .violationsByRule
          .getOrDefault(promise, Map.of())
          .forEach(
              (complaint, theirs) -> {
                var ours = violation(promise, complaint);
                ours.count += theirs.count;
                int room = MAX_EXAMPLES - ours.examples.size();
                theirs.examples.stream().limit(room).forEach(ours.examples::add);
              });
    }
  }

  long tests(Promise promise) {
    return tests[promise.ordinal()];
  }

  Collection<Violation> violationsByRule(Promise promise) {
    return violationsByRule.getOrDefault(promise, Map.of()).values();
  }

  long violations(Promise promise) {
    return violationsByRule(promise).stream().mapToLong(violation -> violation.count).sum();
  }

  private Violation violation(Promise promise, String complaint) {
    return violationsByRule
        .computeIfAbsent(promise, unused -> new LinkedHashMap<>())
        .computeIfAbsent(complaint, unused -> new Violation());
  }
}
