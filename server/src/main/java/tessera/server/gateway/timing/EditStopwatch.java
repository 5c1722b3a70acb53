package tessera.server.gateway.timing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.base.WaitTracer;

/**
 * Follows one edit from its event loop to a lane and back. The threads use it one after the other,
 * and their queues order those uses. All its stamps are those of {@link System#nanoTime}.
 */
public final class EditStopwatch implements Consumer<Reply> {
  private final EditTimes times;
  private final Request.Edit edit;
  private final long readNanos;
  private final long socketMillis;

  private @Nullable WaitTracer tracer;
  private @Nullable Consumer<Reply> reply;
  private long takenNanos;
  private long answeredNanos;
  private WaitTracer.@Nullable Steps steps;
  private @Nullable ServerId answerer;
  private @Nullable Answer answer;

  public EditStopwatch(EditTimes times, Request.Edit edit, long readNanos, long socketMillis) {
    this.times = times;
    this.edit = edit;
    this.readNanos = readNanos;
    this.socketMillis = socketMillis;
  }

  /** The lane takes the edit now. Returns the callback to which it must reply. */
  public Consumer<Reply> onTaken(WaitTracer lanesTracer, Consumer<Reply> then) {
    tracer = lanesTracer;
    reply = then;
    takenNanos = lanesTracer.nanos();
    return this;
  }

  @Override
  public void accept(Reply given) {
    WaitTracer ended = requireNonNull(tracer);
    answeredNanos = ended.nanos();
    steps = ended.delivered();
    answerer = ended.answerer();
    answer = given.answer();
    requireNonNull(reply).accept(given);
  }

  /** The event loop has the answer now. An edit that never reached its lane is not counted. */
  public void onBack(long nowNanos) {
    if (answer != null) {
      times.record(this, nowNanos);
    }
  }

  String board() {
    return edit.parts().get(0).board();
  }

  boolean isMove() {
    return edit.parts().size() > 1;
  }

  boolean isConfirmed() {
    return answer instanceof Answer.Confirmed;
  }

  /** Returns the server for which the edit waited longest, or null if that was this one. */
  @Nullable ServerId awaited() {
    if (steps == null) {
      return answerer;
    }
    // The member that answers last may only have been waiting for a late sequencer too.
    boolean wasOrderedLate =
        steps.safeNanos != WaitTracer.NOT_YET
            && steps.loggedNanos - steps.sentNanos > steps.safeNanos - steps.loggedNanos;
    return wasOrderedLate ? steps.sequencer : steps.lastMember;
  }

  /** Writes the time in each {@link Stage} into an array of zeros. */
  void divide(long nowNanos, long[] nanos) {
    nanos[Stage.SOCKET.ordinal()] = MILLISECONDS.toNanos(socketMillis);
    nanos[Stage.LANE_QUEUE.ordinal()] = takenNanos - readNanos;
    nanos[Stage.GATEWAY_QUEUE.ordinal()] = nowNanos - answeredNanos;
    if (isMove()) {
      spend(nanos, Stage.OTHER_BOARDS, takenNanos, answeredNanos);
    } else if (steps == null || steps.sentNanos - takenNanos < 0) {
      Stage stage = answerer == null ? Stage.UNORDERED : Stage.FORWARDED;
      spend(nanos, stage, takenNanos, answeredNanos);
    } else {
      divideMulticast(steps, nanos);
    }
  }

  private void divideMulticast(WaitTracer.Steps own, long[] nanos) {
    long at = spend(nanos, Stage.ADMISSION, takenNanos, own.sentNanos);
    if (own.spansViews || own.safeNanos == WaitTracer.NOT_YET) {
      spend(nanos, Stage.VIEW_CHANGE, at, answeredNanos);
      return;
    }
    at = spend(nanos, Stage.ORDERING, at, own.loggedNanos);
    boolean wasSyncedFirst =
        own.syncedNanos != WaitTracer.NOT_YET && own.syncedNanos - own.safeNanos <= 0;
    // Once others have made it safe, it has not waited for the disk here at all.
    if (wasSyncedFirst) {
      at = spend(nanos, Stage.OWN_DISK, at, own.syncedNanos);
    }
    at = spend(nanos, Stage.MAJORITY, at, own.safeNanos);
    spend(nanos, Stage.DELIVERY, at, answeredNanos);
  }

  private static long spend(long[] nanos, Stage stage, long fromNanos, long toNanos) {
    nanos[stage.ordinal()] = toNanos - fromNanos;
    return toNanos;
  }
}
