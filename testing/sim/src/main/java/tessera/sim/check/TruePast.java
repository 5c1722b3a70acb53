package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.app.StateHash;

/** Compares each past state that a client is shown with the reference, under any faults. */
final class TruePast implements Observer {
  private static final String PROMISE = "a past state is the one that the board had";

  private final ReferenceHistory reference;

  /** By board, the times of the edits that anyone has been shown. */
  private final Map<String, NavigableMap<Long, Long>> times = new HashMap<>();

  /** By call, the {@code seq} that its board had reached when it was sent. */
  private final Map<Integer, Long> seqsWhenSent = new HashMap<>();

  /** By board and {@code seq}, the latest moment as of which that state has been shown. */
  private final Map<String, NavigableMap<Long, Long>> moments = new HashMap<>();

  TruePast(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof PastRequest past) {
      seqsWhenSent.put(call.id(), reference.seq(past.board()));
    }
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    if (event instanceof Event.Edit edit) {
      note(edit);
    }
  }

  private void note(Event.Edit edit) {
    timesOf(edit.board()).put(edit.seq(), edit.timeMillis());
    if (edit.timeMillis() != 0 && !edit.isTimeUncertain() && !reference.hasHadLoss(edit.board())) {
      var earlier = momentsOf(edit.board()).headMap(edit.seq());
      require(
          earlier.values().stream().allMatch(it -> it < edit.timeMillis()),
          "the state as of a moment never changes",
          "%s follows the states that were shown as of %s",
          edit,
          earlier);
    }
  }

  private NavigableMap<Long, Long> momentsOf(String board) {
    return moments.computeIfAbsent(board, unused -> new TreeMap<>());
  }

  private NavigableMap<Long, Long> timesOf(String board) {
    return times.computeIfAbsent(board, unused -> new TreeMap<>());
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (answer instanceof Answer.Edits page) {
      page.events().forEach(this::note);
    }
    Long seqWhenSent = seqsWhenSent.remove(call.id());
    if (seqWhenSent == null) {
      return;
    }
    String board = ((PastRequest) call.request()).board();
    if (answer instanceof Answer.Past past) {
      checkState(call, board, past);
      if (call.request() instanceof PastRequest.AsOf asOf && !reference.hasHadLoss(board)) {
        checkTime(call, asOf.millis(), past, seqWhenSent);
      }
    } else if (answer instanceof Answer.Invalid no
        && no.message().contains("future")
        && call.request() instanceof PastRequest.AtSeq at) {
      require(
          at.seq() > seqWhenSent || reference.hasHadLoss(board), PROMISE, "%s got %s", call, no);
    }
  }

  private void checkState(Call call, String board, Answer.Past past) {
    boolean isAsked = !(call.request() instanceof PastRequest.AtSeq at) || at.seq() == past.seq();
    require(isAsked && past.board().equals(board), PROMISE, "%s got seq %d", call, past.seq());
    if (reference.isTampered(past.hash())) {
      return;
    }
    long seq = reference.appliedStateSeq(board, past.seq());
    NaivePlan shown = NaivePlan.parse(past.stateJson());
    NaivePlan plan = reference.plan(board, seq);
    require(shown.equals(plan), PROMISE, "%s was shown %s, but it was %s", call, shown, plan);
    StateHash hash = reference.hash(board, seq);
    require(
        hash == null || hash.equals(past.hash()),
        PROMISE,
        "%s was shown hash %s",
        call,
        past.hash());
    long time = timesOf(board).getOrDefault(past.seq(), past.timeMillis());
    require(time == past.timeMillis(), PROMISE, "%s was shown time %d", call, past.timeMillis());
  }

  private void checkTime(Call call, long millis, Answer.Past past, long seqWhenSent) {
    if (past.timeMillis() != 0) {
      momentsOf(past.board()).merge(past.seq(), millis, Math::max);
    }
    var later =
        timesOf(past.board()).subMap(past.seq(), false, Math.max(past.seq(), seqWhenSent), true);
    require(
        past.timeMillis() <= millis
            && later.values().stream().allMatch(it -> it == 0 || it > millis),
        "a state as of a time follows the last edit up to that time",
        "%s was shown seq %d of time %d, and later edits have %s",
        call,
        past.seq(),
        past.timeMillis(),
        later);
  }
}
