package tessera.bench.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.bench.workload.Workload;

/** Draws the next edit: its board by that board's rate, and its kind by the workload's shares. */
final class OperationMix {
  /** One board's part of an edit. */
  record Part(Board board, Change change) {}

  private final List<Board> planned;

  /** Each board has the rate of the one that has its position in {@link #planned}. */
  private final List<Board> boards;

  private final double[] cumulativeRates;
  private final Map<String, List<Board>> byPort;
  private final List<String> ports;
  private final RandomGenerator random;
  private final double movesPercent;
  private final double farPercent;
  private final double bookingsPercent;
  private final double replansPercent;
  private final int replanBytes;
  private int lastCall;

  OperationMix(List<Board> boards, Workload workload, RandomGenerator random) {
    this.planned = boards;
    this.boards = new ArrayList<>(boards);
    this.cumulativeRates = boards.stream().mapToDouble(board -> board.plan.rate()).toArray();
    Arrays.parallelPrefix(cumulativeRates, Double::sum);
    this.byPort = boards.stream().collect(Collectors.groupingBy(board -> board.plan.port()));
    this.ports = List.copyOf(byPort.keySet());
    this.random = random;
    this.movesPercent = workload.number("movesPercent");
    this.farPercent = workload.number("movesToAnotherPortPercent");
    this.bookingsPercent = workload.number("bookingsAndCancellationsPercent");
    this.replansPercent = workload.number("replansPercent");
    this.replanBytes = workload.count("replanBytes");
  }

  /** The gap until the next edit is due, in a Poisson process. */
  double nextGapNanos() {
    return random.nextExponential() * 1e9 / cumulativeRates[boards.size() - 1];
  }

  /** Deals the rates out to the boards afresh, so that other boards are the hot ones. */
  void shiftRates() {
    Collections.shuffle(boards);
    for (int i = 0; i < boards.size(); i++) {
      boards.get(i).busy = planned.get(i).plan.busy();
    }
  }

  Board nextBoard() {
    double draw = random.nextDouble(cumulativeRates[boards.size() - 1]);
    int found = Arrays.binarySearch(cumulativeRates, draw);
    return boards.get(found >= 0 ? found : -found - 1);
  }

  /**
   * Draws an edit. If the board has no suitable slot, which happens only with a backlog, it
   * substitutes an amendment.
   */
  List<Part> nextEdit(Board board) {
    double kind = random.nextDouble(100);
    List<Part> parts = List.of();
    if (kind < movesPercent) {
      parts = move(board, partnerOf(board));
    } else if (kind < movesPercent + bookingsPercent) {
      parts = board.model.surplus() > 0 ? cancellation(board) : booking(board);
    } else if (kind < movesPercent + bookingsPercent + replansPercent) {
      parts = replan(board);
    }
    return parts.isEmpty() ? amendment(board) : parts;
  }

  /** The bookings that a new board starts with. */
  List<Change> firstCalls(Board board) {
    return IntStream.range(0, board.plan.calls())
        .mapToObj(i -> board.model.book(board.model.freeSlot(random), ++lastCall, draw()))
        .toList();
  }

  private List<Part> amendment(Board board) {
    return List.of(new Part(board, board.model.amend(board.model.slotToAmend(random), draw())));
  }

  private List<Part> replan(Board board) {
    var changes = new ArrayList<Change>();
    for (int bytes = 0; bytes < replanBytes; ) {
      Change change = board.model.amend(board.model.slotToAmend(random), draw());
      changes.add(change);
      bytes += change.op().length() + 1;
    }
    return List.of(new Part(board, Change.all(changes)));
  }

  private List<Part> booking(Board board) {
    int slot = board.model.freeSlot(random);
    return slot == BoardModel.NONE
        ? List.of()
        : List.of(new Part(board, board.model.book(slot, ++lastCall, draw())));
  }

  private List<Part> cancellation(Board board) {
    int slot = board.model.slotToCancel(random);
    return slot == BoardModel.NONE ? List.of() : List.of(new Part(board, board.model.cancel(slot)));
  }

  /**
   * Moves a call from the fuller board to the emptier one. Otherwise busy boards would soon have no
   * calls left.
   */
  private List<Part> move(Board one, Board other) {
    Board from = one.model.surplus() >= other.model.surplus() ? one : other;
    Board to = from.equals(one) ? other : one;
    int leaving = from.model.slotToCancel(random);
    int arriving = to.model.freeSlot(random);
    if (one.equals(other) || leaving == BoardModel.NONE || arriving == BoardModel.NONE) {
      return List.of();
    }
    var out = new Part(from, from.model.cancel(leaving));
    var in = new Part(to, to.model.book(arriving, from.model.callIn(leaving), draw()));
    return from.id().compareTo(to.id()) < 0 ? List.of(out, in) : List.of(in, out);
  }

  private Board partnerOf(Board board) {
    String home = board.plan.port();
    String port = random.nextDouble(100) < farPercent ? another(ports, home) : home;
    return another(requireNonNull(byPort.get(port)), board);
  }

  /** Returns a random choice other than {@code own}, if there is one. */
  private <T> T another(List<T> choices, T own) {
    int last = choices.size() - 1;
    T choice = choices.get(random.nextInt(choices.size()));
    while (last > 0 && choice.equals(own)) {
      choice = choices.get(random.nextInt(choices.size()));
    }
    return choice;
  }

  private int draw() {
    return random.nextInt(Integer.MAX_VALUE);
  }
}
