package tessera.board;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.control.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests that a board or a keeper which is late or unreachable is not sent more work. */
final class LateBoardTest extends MoveScenario {
  @Test
  void aMoveGoesOnWhileItsVoterIsLateButAlive() {
    begin();
    confirm(east.part(), west.part());
    // The delay grows in steps, so that nobody is suspected.
    for (int millis = 25; millis <= 300; millis += 25) {
      delay(west, west, millis);
      delay(east, west, millis / 2);
      delay(west, east, millis / 2);
      fleet.runFor(ofMillis(500));
    }

    var move = onceVia(D).withTimeout(ofSeconds(5)).submit(east.part(), west.part());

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

  @Test
  void requestsForOneUnknownBoardShareALookup() {
    begin(FleetLayout.of(9).with(FleetSettings.DEFAULT.withKeepers(3)));
    fleet.runFor(AGES);
    long before = fleet.server(G).metric("referrals_total");
    north.roster().forEach(keeper -> network.delay(keeper, G, MOMENT.toNanos()));

    List<Submission> reads = IntStream.range(0, 20).mapToObj(i -> onceVia(G).read(east)).toList();

    reads.forEach(this::found);
    assertThat(fleet.server(G).metric("referrals_total") - before).isEqualTo(1);
    recover();
  }

  private void delay(SimulatedBoard from, SimulatedBoard to, int millis) {
    for (var sender : from.roster()) {
      to.roster().stream()
          .filter(receiver -> !receiver.equals(sender))
          .forEach(receiver -> network.delay(sender, receiver, ofMillis(millis).toNanos()));
    }
  }

  private long total(String metric) {
    return fleet.servers().stream().mapToLong(server -> server.metric(metric)).sum();
  }
}
