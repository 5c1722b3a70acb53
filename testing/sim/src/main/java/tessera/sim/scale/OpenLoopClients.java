package tessera.sim.scale;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import tessera.api.Request;
import tessera.sim.scale.EditSender.Share;
import tessera.sim.world.EventQueue;

/** Offers the workload's edits as a Poisson process, and measures how long each one waits. */
final class OpenLoopClients {
  private static final int MOVES_PERCENT = 5;
  private static final int BOOKINGS_AND_CANCELLATIONS_PERCENT = 15;

  /** The categories for which latency is reported. A far move goes to another port. */
  enum Kind {
    SINGLE,
    NEAR_MOVE,
    FAR_MOVE
  }

  /** The latencies of the edits that were confirmed during one interval. */
  static final class Latencies {
    private final Map<Kind, LongArrayList> nanos = new TreeMap<>();
    private final LongArrayList busyNanos = new LongArrayList();
    private final LongArrayList quietNanos = new LongArrayList();

    long count() {
      return nanos.values().stream().mapToLong(LongArrayList::size).sum();
    }

    long[] onQuietBoards() {
      return quietNanos.longStream().sorted().toArray();
    }

    long[] onBusyBoards() {
      return busyNanos.longStream().sorted().toArray();
    }

    long[] ofMoves() {
      return ascending(kind -> kind != Kind.SINGLE);
    }

    long[] ascending(Predicate<Kind> wanted) {
      return nanos.entrySet().stream()
          .filter(entry -> wanted.test(entry.getKey()))
          .flatMapToLong(entry -> entry.getValue().longStream())
          .sorted()
          .toArray();
    }

    private void add(List<Share> shares, long waitedNanos) {
      BoardModel first = shares.get(0).board();
      Kind kind = Kind.SINGLE;
      if (shares.size() > 1) {
        kind = shares.get(1).board().port == first.port ? Kind.NEAR_MOVE : Kind.FAR_MOVE;
      } else {
        (first.isBusy ? busyNanos : quietNanos).addLong(waitedNanos);
      }
      nanos.computeIfAbsent(kind, unused -> new LongArrayList()).addLong(waitedNanos);
    }
  }

  private final EventQueue timeline;
  private final PeakWorkload workload;
  private final RandomGenerator random;
  private final EditSender sender;
  private Latencies latencies = new Latencies();
  private double share = 1;
  private int movesPercent = MOVES_PERCENT;
  private long open;
  private boolean isOffering;
  private boolean hasSurgeOfMoves;

  OpenLoopClients(
      EventQueue timeline, PeakWorkload workload, EditSender sender, RandomGenerator random) {
    this.timeline = timeline;
    this.sender = sender;
    this.workload = workload;
    this.random = random;
  }

  void bookFirstCalls() {
    workload.boards().forEach(board -> submit(board, board.firstCalls(), () -> {}));
  }

  void start() {
    isOffering = true;
    offer();
  }

  /** Sets the multiple of the workload's rate that is offered from now on. */
  void setShare(double share) {
    this.share = share;
  }

  void setMovesPercent(int percent) {
    movesPercent = percent;
  }

  void setSurgeOfMoves(boolean isOn) {
    hasSurgeOfMoves = isOn;
  }

  long waiting() {
    return open;
  }

  void stop() {
    isOffering = false;
  }

  boolean areAnswered() {
    return open == 0;
  }

  /** Starts collecting the latencies of edits that are confirmed between now and the next call. */
  Latencies newLatencies() {
    latencies = new Latencies();
    return latencies;
  }

  private void offer() {
    if (isOffering) {
      edit(workload.nextEdited());
      if (hasSurgeOfMoves) {
        BoardModel board = workload.nextEdited();
        bookOnBoth(board, workload.partnerOf(board));
      }
      double rate = share * workload.rate();
      timeline.after(Math.round(random.nextExponential() * 1e9 / rate), this::offer);
    }
  }

  private void edit(BoardModel board) {
    int kind = random.nextInt(100);
    if (kind < movesPercent && move(board, workload.partnerOf(board))) {
      return;
    }
    if (kind < 100 - BOOKINGS_AND_CANCELLATIONS_PERCENT) {
      submit(board, board.amend(random.nextInt(Integer.MAX_VALUE)), () -> {});
    } else if (board.surplus() > 0) {
      submit(board, board.cancel(), () -> {});
    } else {
      int call = board.newCall();
      submit(board, board.book(call), () -> board.onBooked(call));
    }
  }

  /**
   * Moves a call from the fuller board to the emptier, so that busy boards never run out of calls.
   */
  private boolean move(BoardModel one, BoardModel other) {
    BoardModel from = one.surplus() >= other.surplus() ? one : other;
    BoardModel to = from.equals(one) ? other : one;
    if (one.equals(other) || !from.canCancel()) {
      return false;
    }
    int call = to.newCall();
    send(
        byName(new Share(from, from.cancel()), new Share(to, to.book(call))),
        () -> to.onBooked(call));
    return true;
  }

  /** This takes the same steps as a move, and a backlog of it does not use up the boards' calls. */
  private void bookOnBoth(BoardModel one, BoardModel other) {
    if (!one.equals(other)) {
      send(
          byName(
              new Share(one, one.book(one.newCall())),
              new Share(other, other.book(other.newCall()))),
          () -> {});
    }
  }

  private static List<Share> byName(Share one, Share other) {
    return Stream.of(one, other).sorted(Comparator.comparing(part -> part.board().name)).toList();
  }

  private void submit(BoardModel board, Request.Part part, Runnable onConfirmed) {
    send(List.of(new Share(board, part)), onConfirmed);
  }

  private void send(List<Share> shares, Runnable onConfirmed) {
    long dueNanos = timeline.nanos();
    open++;
    sender.send(
        shares,
        () -> {
          open--;
          latencies.add(shares, timeline.nanos() - dueNanos);
          onConfirmed.run();
        });
  }
}
