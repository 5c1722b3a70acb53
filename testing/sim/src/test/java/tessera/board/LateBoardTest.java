package tessera.board;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests that a board which is late or unreachable is not sent more work. */
final class LateBoardTest extends MoveScenario {
  @Test
  void aMoveGoesOnWhileItsVoterIsLateButAlive() {
    begin();
    confirm(east.part(), west.part());
    // The delay grows in steps, so that nobody is suspected.
    for (int millis = 25; millis <= 150; millis += 25) {
      delay(east, west, millis);
      delay(west, east, millis);
      fleet.runFor(ofMillis(500));
    }

    var move = onceVia(D).withTimeout(ofSeconds(5)).submit(east.part(), west.part());
    stallDisks(west, true);
    fleet.runFor(ofMillis(950));
    stallDisks(west, false);

    assertThat(answerTo(move)).isInstanceOf(Answer.Confirmed.class);
    recover();
  }

  @Test
  void anUnreachableDeciderGetsFewRemindersHoweverManyHoldsWaitForIt() {
    begin();
    List<Submission> moves =
        IntStream.range(0, 20)
            .mapToObj(
                i ->
                    onceVia(D)
                        .submit(
                            east.part(), west.part(book("ship" + i, "B2", i * 10L, i * 10L + 5))))
            .toList();
    fleet.runUntil(() -> holds(west, moves.get(0)));
    holdWires(west, east);
    fleet.runUntil(() -> moves.stream().allMatch(move -> holds(west, move)));
    network.partition(east.roster());

    fleet.runFor(ofSeconds(20));
    assertThat(total("votes_repeated_total")).isBetween(10L, 45L);

    fleet.heal();
    fleet.runFor(ofSeconds(2));
    assertThat(moves).noneMatch(move -> holds(west, move));
    recover();
  }

  private void delay(SimulatedBoard from, SimulatedBoard to, int millis) {
    for (var sender : from.roster()) {
      to.roster().forEach(receiver -> network.delay(sender, receiver, ofMillis(millis).toNanos()));
    }
  }

  private void stallDisks(SimulatedBoard board, boolean stalled) {
    board.roster().forEach(server -> fleet.server(server).stallDisk(stalled));
  }

  private long total(String metric) {
    return fleet.servers().stream().mapToLong(server -> server.metric(metric)).sum();
  }
}
