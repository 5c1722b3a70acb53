package tessera.sim.swarm;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** What the simulated clients last heard about each board's port calls. It is often out of date. */
final class ClientKnowledge {
  private static final int CALLS = 8;

  private final RandomChoices random;
  private final Map<String, Long> versions = new HashMap<>();

  ClientKnowledge(RandomChoices random) {
    this.random = random;
  }

  String anyCall() {
    return "c" + random.between(1, CALLS);
  }

  /** Returns a call that one board is believed to have and the other to lack, if there is one. */
  Optional<String> movable(SimulatedBoard from, SimulatedBoard to) {
    List<String> calls =
        IntStream.rangeClosed(1, CALLS)
            .mapToObj(number -> "c" + number)
            .filter(call -> versions.containsKey(from.name() + call))
            .filter(call -> !versions.containsKey(to.name() + call))
            .toList();
    return calls.isEmpty() ? Optional.empty() : Optional.of(random.pick(calls));
  }

  /** Records what the operation did to the call, if the edit is confirmed. */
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

  /** Returns an operation that usually fits the last known state of the call. */
  String op(SimulatedBoard board, String call) {
    if (random.oneIn(15)) {
      return random.oneIn(2) ? Ops.addBerth("B5") : Ops.removeBerth("B5");
    }
    String berth = "B" + (random.oneIn(15) ? 5 : random.between(1, 4));
    long start = random.between(0, 40);
    long end = start + (random.oneIn(30) ? 0 : random.between(1, 10));
    Long version = versions.get(board.name() + call);
    if ((version == null) != random.oneIn(5)) {
      return Ops.book(call, berth, start, end);
    }
    String op =
        switch (random.between(0, 7)) {
          case 0 -> Ops.cancel(call);
          case 1 -> Ops.assignCranes(call, "C" + random.between(1, 4));
          case 2, 3 -> Ops.annotate(call, (int) random.scaled(1, 4_000));
          default -> Ops.move(call, berth, start, end);
        };
    return version != null && random.oneIn(3) ? Ops.ifVersion(version, op) : op;
  }
}
