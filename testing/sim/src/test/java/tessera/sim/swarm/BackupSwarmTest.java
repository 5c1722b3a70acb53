package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Event;
import tessera.backup.ClusterClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;
import tessera.sim.world.World;

/**
 * Tests consecutive backups during the swarm's moves, faults and operator commands. The property
 * {@code backup.seeds} sets the number of seeds.
 */
class BackupSwarmTest {
  private static final int SEEDS = Integer.getInteger("backup.seeds", 40);
  private static final int SEEDS_TO_CATCH_A_BUG = 200;

  private final AtomicLong backups = new AtomicLong();

  @Test
  void everyBackupIsOneCut() {
    assertThat(failures(LongStream.rangeClosed(1, SEEDS).parallel(), way -> way)).isEmpty();
    assertThat(backups).hasValueGreaterThan(SEEDS);
    System.out.println(backups + " backups in " + SEEDS + " seeds");
  }

  @Test
  void oneThatIsBlindToMovesIsCaught() {
    UnaryOperator<ClusterClient> blind =
        way -> (request, answer) -> way.ask(request, given -> answer.accept(withoutMoves(given)));

    assertThat(firstFailure(blind)).get().asString().contains("no half of a move");
  }

  @Test
  void oneThatIsNotRolledForwardIsCaught() {
    UnaryOperator<ClusterClient> stale =
        way ->
            (request, answer) ->
                way.ask(
                    request,
                    given ->
                        answer.accept(
                            request instanceof BackupRequest.Mark ? early(given) : given));

    assertThat(firstFailure(stale)).get().asString().contains("no half of a move");
  }

  private static Answer withoutMoves(Answer answer) {
    return answer instanceof Answer.Edits page
        ? new Answer.Edits(page.events().stream().map(BackupSwarmTest::alone).toList())
        : answer;
  }

  private static Event.Edit alone(Event.Edit e) {
    return new Event.Edit(
        e.board(),
        e.seq(),
        e.hash(),
        e.view(),
        e.subject(),
        e.client(),
        e.n(),
        e.opsJson(),
        List.of(),
        1_800_000_000_000L);
  }

  /** Leaves each board as it was copied. */
  private static Answer early(Answer answer) {
    return answer instanceof Answer.Marked mark
        ? new Answer.Marked(-1, mark.hash(), mark.judged())
        : answer;
  }

  private Optional<String> firstFailure(UnaryOperator<ClusterClient> bug) {
    return failures(LongStream.rangeClosed(1, SEEDS_TO_CATCH_A_BUG), bug).findFirst();
  }

  private Stream<String> failures(LongStream seeds, UnaryOperator<ClusterClient> bug) {
    return seeds.mapToObj(seed -> failureOf(seed, bug)).flatMap(Optional::stream);
  }

  private Optional<String> failureOf(long seed, UnaryOperator<ClusterClient> bug) {
    try {
      play(seed, bug);
      return Optional.empty();
    } catch (RuntimeException | AssertionError e) {
      return Optional.of("seed " + seed + ": " + e.getMessage());
    }
  }

  private void play(long seed, UnaryOperator<ClusterClient> bug) {
    var world = new World(seed, Boolean.getBoolean("tessera.trace") ? System.out::println : null);
    var random = new RandomChoices(world.newRandom());
    Swarm swarm = draw(random, seed % 3 == 0);
    var fleet = new SimulatedFleet(world, swarm.layout());
    var operator = new SimulatedOperator(fleet, random.scaled(MILLIS, swarm.durationNanos() / 20));
    var workload = new Workload(fleet, swarm);
    var nemesis = new Nemesis(fleet, swarm, workload);
    fleet.foundCluster();
    requestBoards(fleet, swarm, random);

    var series = new Series(operator, bug.apply(operator), random.between(1, 3));
    workload.start();
    nemesis.start();
    series.next();
    fleet.runFor(Duration.ofNanos(swarm.durationNanos()));
    nemesis.stop();
    workload.stop();
    series.isLast = true; // The next step may wait for the fleet to fall silent.
    nemesis.finishOrders();
    // The operator dawdles for longer than any one wait may take.
    for (int waits = 0; waits < 100 && !series.isOver; waits++) {
      fleet.runFor(Duration.ofNanos(swarm.durationNanos()));
    }
    assertThat(series.isOver).as("the last backup ends once the faults have").isTrue();
    fleet.settle(workload::complaint);
  }

  /** A replica that was tampered with may be copied before it is outvoted. */
  private static Swarm draw(RandomChoices random, boolean hasOrders) {
    Swarm swarm;
    do {
      swarm = Swarm.draw(random).withMoves(random);
    } while (!Collections.disjoint(swarm.faults(), Fault.TAMPERING));
    return hasOrders ? swarm.withOrders(random) : swarm;
  }

  private static void requestBoards(SimulatedFleet fleet, Swarm swarm, RandomChoices random) {
    for (int index = 0; index < swarm.replicas().size(); index++) {
      String name = "board-" + index;
      int replicas = swarm.replicas().get(index);
      if (index < 2 || !random.oneIn(3)) {
        fleet.runUntil(fleet.requestBoard(name, replicas, List.of())::isCreated);
      } else {
        long delayNanos = random.below(swarm.durationNanos() / 2);
        fleet.world().after(delayNanos, () -> fleet.requestBoard(name, replicas, List.of()));
      }
    }
  }

  private final class Series {
    private final SimulatedOperator operator;
    private final ClusterClient way;
    private final int width;
    private boolean isLast;
    private boolean isOver;

    Series(SimulatedOperator operator, ClusterClient way, int width) {
      this.operator = operator;
      this.way = way;
      this.width = width;
    }

    void next() {
      operator.backUp(
          way,
          width,
          archive -> {
            backups.incrementAndGet();
            isOver = isLast;
            if (!isOver) {
              next();
            }
          });
    }
  }
}
