package tessera.sim.check;

import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.sim.check.Violation.require;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.ServerId;

/** Checks the times of the edits that clients are shown, by any replica and at any moment. */
final class AgreedTimes implements Observer {
  private static final String PROMISE =
      "an edit has one time, and times decrease only to correct several wrong clocks";

  private static final long LEAST_CORRECTION_MILLIS = 60_000;

  /** Clocks count as tied from a second apart, less the delay of a heartbeat. */
  private static final long LEAST_DISAGREEMENT_MILLIS = 500;

  /** How long a server may go by a reading of a clock that has been set since. */
  private static final long HEARD_NANOS = SECONDS.toNanos(30);

  private final LongSupplier nanos;

  /** The time of each edit that has been shown, by board and {@code seq}. */
  private final Map<String, Map<Long, Long>> times = new HashMap<>();

  private final Map<EditId, Long> firstSentNanos = new HashMap<>();
  private final Map<ServerId, Long> offsetsMillis = new HashMap<>();

  /** Whether two clocks have been far off at the same moment, and in the same direction. */
  private boolean hadWrongPair;

  private long fastestMillis;
  private long slowestMillis;

  /** Only an edit that was first sent before this moment can have met clocks that disagree. */
  private long agreedSinceNanos = Long.MIN_VALUE;

  AgreedTimes(LongSupplier nanos) {
    this.nanos = nanos;
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.Edit edit) {
      firstSentNanos.putIfAbsent(
          new EditId(edit.subject(), edit.client(), edit.n()), call.sentNanos());
    }
  }

  @Override
  public void onStarted(ServerId server, int incarnation) {
    if (offsetsMillis.putIfAbsent(server.host(), 0L) == null && doClocksDisagree()) {
      agreedSinceNanos = Long.MAX_VALUE;
    }
  }

  private boolean doClocksDisagree() {
    return Collections.max(offsetsMillis.values()) - Collections.min(offsetsMillis.values())
        >= LEAST_DISAGREEMENT_MILLIS;
  }

  @Override
  public void onClockSet(ServerId server, long offsetMillis) {
    offsetsMillis.put(server, offsetMillis);
    if (doClocksDisagree()) {
      agreedSinceNanos = Long.MAX_VALUE;
    } else if (agreedSinceNanos == Long.MAX_VALUE) {
      agreedSinceNanos = nanos.getAsLong() + HEARD_NANOS;
    }
    hadWrongPair |=
        offsetsMillis.values().stream()
                .filter(each -> each * Long.signum(offsetMillis) > LEAST_CORRECTION_MILLIS / 2)
                .count()
            > 1;
    fastestMillis = Math.max(fastestMillis, offsetMillis);
    slowestMillis = Math.min(slowestMillis, offsetMillis);
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (answer instanceof Answer.Edits edits) {
      edits.events().forEach(edit -> check(call, edit));
    }
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    if (event instanceof Event.Edit edit) {
      check(watcher, edit);
    }
  }

  private boolean mayFollow(long earlier, long later) {
    return earlier <= later || (hadWrongPair && earlier - later <= fastestMillis - slowestMillis);
  }

  private void check(Object client, Event.Edit edit) {
    long time = edit.timeMillis();
    Map<Long, Long> all = times.computeIfAbsent(edit.board(), unused -> new HashMap<>());
    long first = all.computeIfAbsent(edit.seq(), unused -> time);
    long before = time == 0 ? 0 : nearestTime(all, edit.seq(), -1, time);
    long after = time == 0 ? 0 : nearestTime(all, edit.seq(), 1, time);
    require(
        time > 0 || firstSentNanos.getOrDefault(edit.id(), Long.MIN_VALUE) < agreedSinceNanos,
        "an edit lacks a time only if clocks disagreed while it was under way",
        "%s was shown %s",
        client,
        edit);
    require(
        time == first && mayFollow(before, time) && mayFollow(time, after),
        PROMISE,
        "%s was shown %s, where others were shown %d, between %d and %d",
        client,
        edit,
        first,
        before,
        after);
  }

  /** Returns the time of the nearest edit in that direction, passing over those without one. */
  private static long nearestTime(Map<Long, Long> times, long seq, int step, long otherwise) {
    long time;
    do {
      seq += step;
      time = times.getOrDefault(seq, otherwise);
    } while (time == 0);
    return time;
  }
}
