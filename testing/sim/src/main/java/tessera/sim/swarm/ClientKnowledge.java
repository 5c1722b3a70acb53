package tessera.sim.swarm;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** What the planners have heard of each board's calls. It is often out of date. */
final class ClientKnowledge {
  private static final int CALLS = 8;

  private final RandomChoices dice;
  private final Map<String, Long> versions = new HashMap<>();

  ClientKnowledge(RandomChoices dice) {
    this.dice = dice;
  }

  String anyCall() {
    return "c" + dice.between(1, CALLS);
  }

  /** A call that one board is thought to have and the other not, if there is one. */
  Optional<String> movable(SimulatedBoard from, SimulatedBoard to) {
    List<String> calls =
        IntStream.rangeClosed(1, CALLS)
            .mapToObj(number -> "c" + number)
            .filter(call -> versions.containsKey(from.name() + call))
            .filter(call -> !versions.containsKey(to.name() + call))
            .toList();
    return calls.isEmpty() ? Optional.empty() : Optional.of(dice.pick(calls));
  }

  /** Learns from the edit, if it is confirmed, what that operation did to the call. */
  void follow(Submission edit, SimulatedBoard board, String call, String op) {
    edit.whenOver(
        unused -> {
          if (edit.isConfirmed() && op.contains("cancel")) {
            versions.remove(board.name() + call);
          } else if (edit.isConfirmed() && op.contains(call)) {
            versions.put(board.name() + call, edit.seqOn(board));
          }
        });
  }

  /** Mostly an operation that fits what was last heard of the call. */
  String op(SimulatedBoard board, String call) {
    if (dice.oneIn(15)) {
      return dice.oneIn(2) ? Ops.addBerth("B5") : Ops.removeBerth("B5");
    }
    String berth = "B" + (dice.oneIn(15) ? 5 : dice.between(1, 4));
    long start = dice.between(0, 40);
    long end = start + (dice.oneIn(30) ? 0 : dice.between(1, 10));
    Long version = versions.get(board.name() + call);
    if ((version == null) != dice.oneIn(5)) {
      return Ops.book(call, berth, start, end);
    }
    String op =
        switch (dice.between(0, 7)) {
          case 0 -> Ops.cancel(call);
          case 1 -> Ops.assignCranes(call, "C" + dice.between(1, 4));
          case 2, 3 -> Ops.annotate(call, (int) dice.scaled(1, 4_000));
          default -> Ops.move(call, berth, start, end);
        };
    return version != null && dice.oneIn(3) ? Ops.ifVersion(version, op) : op;
  }
}
