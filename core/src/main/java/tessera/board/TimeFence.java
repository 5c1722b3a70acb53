package tessera.board;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.Timestamps;
import tessera.board.multiboard.BoardSender;
import tessera.runtime.Clock;

/**
 * Moves a board's time past a moment before anybody is told the state as of that moment.
 *
 * <p>An edit is dated by the replica that sends it, and may be ordered much later. But it never
 * gets an earlier time than the board's, so no edit can follow the fence and precede the moment.
 * Readers share the one message that is under way. The sequencer also puts up a fence by itself,
 * before an edit that has been held up on its way.
 */
final class TimeFence {
  /** A client whose clock is this far ahead still means the present, and waits for its moment. */
  static final long CLOCK_TOLERANCE_MILLIS = 2_000;

  private static final long PATIENCE_NANOS =
      MILLISECONDS.toNanos(CLOCK_TOLERANCE_MILLIS + MajorityClock.SKEW_MILLIS);

  private final Board board;
  private final BoardSender sender;
  private final Clock clock;
  private List<Reader> waiting = List.of();

  /** The time of the last fence that this replica has put before a late message. */
  private long precededMillis;

  private record Reader(long millis, long endNanos, Consumer<Answer> answer, Runnable action) {}

  TimeFence(Board board, BoardSender sender, Clock clock) {
    this.board = board;
    this.sender = sender;
    this.clock = clock;
  }

  /** Runs the action once the board's time is later than this, or else refuses. */
  void pass(long millis, Consumer<Answer> answer, Runnable action) {
    advance(new Reader(millis, clock.nanos() + PATIENCE_NANOS, answer, action));
  }

  static boolean isLate(long millis, long nowMillis) {
    return millis > 0 && millis < nowMillis - CLOCK_TOLERANCE_MILLIS;
  }

  /** Multicasts the present time and returns true, if the message would be dated much earlier. */
  boolean precede(byte[] offered) {
    if (!board.canTakeEdits() || board.isSealed() || !sender.hasRoom()) {
      return false;
    }
    long sentMillis = BoardMessage.read(offered).timestamps().timeMillis();
    long datedMillis = sentMillis > 0 ? Math.max(sentMillis, precededMillis) : 0;
    if (!isLate(datedMillis, clock.wallMillis())) {
      return false;
    }
    Timestamps now = board.timestamps();
    if (!isLate(datedMillis, now.timeMillis())) {
      return false; // Only this server's clock is ahead.
    }
    precededMillis = now.timeMillis();
    sender.multicast(new BoardMessage.Forget(now), unused -> {});
    return true;
  }

  private void advance(Reader reader) {
    if (!board.canTakeEdits() || board.isSealed()) {
      reader.answer.accept(board.refusal());
    } else if (board.machine().content().timeMillis() > reader.millis) {
      reader.action.run();
    } else if (!waiting.isEmpty()) {
      waiting.add(reader);
    } else if (sender.hasRoom()) {
      sendWhenDue(reader);
    } else {
      reader.answer.accept(
          BoardRefusals.overloaded("too many edits await this board, or its disks are full"));
    }
  }

  private void sendWhenDue(Reader reader) {
    Timestamps now = board.timestamps(reader.millis + 1);
    // Clocks that are too far apart to date an edit may still agree that the moment has passed.
    long nowMillis =
        Math.max(now.timeMillis(), Math.min(board.agreedWallMillis(), reader.millis + 1));
    long leadNanos = MILLISECONDS.toNanos(Math.max(0, reader.millis + 1 - nowMillis));
    if (leadNanos > reader.endNanos - clock.nanos()) {
      reader.answer.accept(
          BoardRefusals.overloaded("the board's clocks have not reached that time"));
    } else if (leadNanos > 0) {
      clock.timer(() -> advance(reader)).setAfter(leadNanos);
    } else {
      waiting = new ArrayList<>(List.of(reader));
      sender.multicast(new BoardMessage.Forget(now.at(nowMillis)), unused -> onDelivered());
    }
  }

  /** The readers go on in a later turn, since the board may be in the middle of a delivery. */
  private void onDelivered() {
    Runnable release =
        () -> {
          List<Reader> released = waiting;
          waiting = List.of();
          released.forEach(this::advance);
        };
    clock.timer(release).setAfter(0);
  }
}
