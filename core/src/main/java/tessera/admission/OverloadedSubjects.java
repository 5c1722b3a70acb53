package tessera.admission;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import tessera.runtime.Clock;

/** Remembers the subjects whose edits were recently refused, and what fraction of them. */
final class OverloadedSubjects {
  private static final int MIN_RETRY_MILLIS = 100;
  private static final int MAX_RETRY_MILLIS = 1_000;

  /** Edits are admitted in bursts, so the counts must span several round trips. */
  private static final long HALF_LIFE_NANOS = 250_000_000;

  /** Is added to the admitted edits, so that the first few refusals advise only a short delay. */
  private static final int PRESUMED_ADMITTED = 64;

  private static final class Refusals {
    long untilNanos;
    long halveAtNanos;
    long refused;
    long admitted;
  }

  private final Clock clock;
  private final long memoryNanos;

  /** Is ordered by the latest refusal, and each refusal removes the entries that have expired. */
  private final Map<String, Refusals> bySubject = new LinkedHashMap<>();

  OverloadedSubjects(Clock clock, long memoryNanos) {
    this.clock = clock;
    this.memoryNanos = memoryNanos;
  }

  boolean isEmpty() {
    Iterator<Refusals> oldestFirst = bySubject.values().iterator();
    while (oldestFirst.hasNext() && oldestFirst.next().untilNanos <= clock.nanos()) {
      oldestFirst.remove();
    }
    return bySubject.isEmpty();
  }

  boolean contains(String subject) {
    Refusals refusals = bySubject.get(subject);
    return refusals != null && refusals.untilNanos > clock.nanos();
  }

  void onAdmitted(String subject) {
    Refusals refusals = bySubject.get(subject);
    if (refusals != null) {
      refusals.admitted++;
    }
  }

  /**
   * Records a refusal, and returns how long the client should wait. A subject that offers three
   * times what is admitted is told to wait three times the minimum.
   */
  int onRefused(String subject) {
    Refusals refusals = isEmpty() ? null : bySubject.remove(subject);
    if (refusals == null) {
      refusals = new Refusals();
    }
    refusals.untilNanos = clock.nanos() + memoryNanos;
    if (clock.nanos() >= refusals.halveAtNanos) {
      refusals.halveAtNanos = clock.nanos() + HALF_LIFE_NANOS;
      refusals.refused /= 2;
      refusals.admitted /= 2;
    }
    refusals.refused++;
    bySubject.put(subject, refusals);
    long extraMillis =
        MIN_RETRY_MILLIS * refusals.refused / (refusals.admitted + PRESUMED_ADMITTED);
    return (int) Math.min(MAX_RETRY_MILLIS, MIN_RETRY_MILLIS + extraMillis);
  }
}
