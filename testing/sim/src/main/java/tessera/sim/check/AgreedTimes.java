package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.base.ServerId;

/** Checks the times of the edits that clients are shown, by any replica and at any moment. */
final class AgreedTimes implements Observer {
  private static final String PROMISE =
      "an edit has one time, and times decrease only to correct several wrong clocks";

  private static final long LEAST_CORRECTION_MILLIS = 60_000;

  private record Place(String board, long seq) {}

  private final Map<Place, Long> times = new HashMap<>();
  private final Map<ServerId, Long> offsetsMillis = new HashMap<>();

  /** Whether two clocks have been far off at the same moment, and in the same direction. */
  private boolean hadWrongPair;

  private long fastestMillis;
  private long slowestMillis;

  @Override
  public void onClockSet(ServerId server, long offsetMillis) {
    offsetsMillis.put(server, offsetMillis);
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
    return later == 0
        || earlier <= later
        || (hadWrongPair && earlier - later <= fastestMillis - slowestMillis);
  }

  private void check(Object client, Event.Edit edit) {
    long time = edit.timeMillis();
    long first = times.computeIfAbsent(new Place(edit.board(), edit.seq()), unused -> time);
    long before = times.getOrDefault(new Place(edit.board(), edit.seq() - 1), time);
    long after = times.getOrDefault(new Place(edit.board(), edit.seq() + 1), time);
    require(
        (time > 0 || fastestMillis > slowestMillis)
            && time == first
            && mayFollow(before, time)
            && mayFollow(time, after),
        PROMISE,
        "%s was shown %s, where others were shown %d, between %d and %d",
        client,
        edit,
        first,
        before,
        after);
  }
}
