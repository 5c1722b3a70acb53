package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Event;

/** Checks the times of the edits that clients are shown, by any replica and at any moment. */
final class AgreedTimes implements Observer {
  private static final String PROMISE = "an edit has one time, and times never decrease";

  private record Place(String board, long seq) {}

  private final Map<Place, Long> times = new HashMap<>();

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

  private void check(Object client, Event.Edit edit) {
    long time = edit.timeMillis();
    long first = times.computeIfAbsent(new Place(edit.board(), edit.seq()), unused -> time);
    long before = times.getOrDefault(new Place(edit.board(), edit.seq() - 1), time);
    long after = times.getOrDefault(new Place(edit.board(), edit.seq() + 1), time);
    require(
        time > 0 && time == first && before <= time && time <= after,
        PROMISE,
        "%s was shown %s, where others were shown %d, between %d and %d",
        client,
        edit,
        first,
        before,
        after);
  }
}
