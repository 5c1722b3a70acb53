package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.world.EventQueue.MILLIS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.FeedEvent;
import tessera.api.Report;
import tessera.api.Request;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedConsumer;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.World;

/**
 * Runs consumers of the feed, deletions and undeletions amid the swarm's moves, faults, purges and
 * accepted losses. {@code TrueFeeds} and {@code TrueDeletions} judge each answer, and in the end
 * the consumers' copies must equal the boards. The property {@code feed.seeds} sets the number of
 * seeds.
 */
class FeedSwarmTest {
  private static final int SEEDS = Integer.getInteger("feed.seeds", 100);
  private static final long FIRST_SEED = Long.getLong("feed.first", 1);

  /** From this seed on, servers and zones stay away until their boards take stand-ins. */
  private static final long FIRST_WITH_OUTAGES = 1_000_000;

  private static final String BESIDE_STAND_INS = "pages beside stand-ins";

  private final Map<String, Integer> seen = new ConcurrentSkipListMap<>();

  @Test
  void consumersEndWithTheBoardsAsTheyAre() {
    LongStream seeds = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel();

    assertThat(failures(seeds, page -> page).toList()).isEmpty();

    System.out.println("events in " + SEEDS + " seeds: " + seen);
    assertThat(seen).containsKeys("CREATED", "JUMP", "DELETED", "UNDELETED", "PURGED", "EDIT");
  }

  @Test
  void theyDoSoWhileBoardsTakeStandIns() {
    long first = FIRST_WITH_OUTAGES + FIRST_SEED;
    LongStream seeds = LongStream.range(first, first + SEEDS / 4).parallel();

    assertThat(failures(seeds, page -> page).toList()).isEmpty();

    System.out.println("events in " + SEEDS / 4 + " seeds: " + seen);
    assertThat(seen).containsKeys("EDIT", BESIDE_STAND_INS);
  }

  @Test
  void aFeedThatSkipsAnEditIsCaught() {
    UnaryOperator<CatalogAnswer.Page> lossy =
        page -> {
          var events = new ArrayList<>(page.events());
          events.removeIf(
              it -> it instanceof FeedEvent.Edit applied && applied.edit().seq() % 5 == 0);
          return new CatalogAnswer.Page(events, page.cursor(), page.behind(), page.unavailable());
        };

    assertThat(failures(LongStream.rangeClosed(1, 20), lossy).findFirst())
        .get()
        .asString()
        .contains("copies follow");
  }

  private Stream<String> failures(LongStream seeds, UnaryOperator<CatalogAnswer.Page> bug) {
    return seeds
        .mapToObj(
            seed -> {
              try {
                new Run(seed, bug).play();
                return Optional.<String>empty();
              } catch (RuntimeException | AssertionError e) {
                return Optional.of("seed " + seed + ": " + e);
              }
            })
        .flatMap(Optional::stream);
  }

  private final class Run {
    private final RandomChoices random;
    private final Swarm swarm;
    private final SimulatedFleet fleet;
    private final UnaryOperator<CatalogAnswer.Page> bug;
    private final List<SimulatedConsumer> consumers = new ArrayList<>();
    private boolean isOver;

    Run(long seed, UnaryOperator<CatalogAnswer.Page> bug) {
      var world = new World(seed, Boolean.getBoolean("tessera.trace") ? System.out::println : null);
      this.random = new RandomChoices(world.newRandom());
      this.swarm = draw(seed);
      FleetLayout layout = swarm.layout();
      this.fleet =
          new SimulatedFleet(
              world, seed % 5 < 2 ? layout.with(layout.fleet().withKeepers(1)) : layout);
      this.bug = bug;
    }

    /** A replica that was tampered with shows wrong states until it is outvoted. */
    private Swarm draw(long seed) {
      Swarm drawn;
      do {
        drawn = Swarm.draw(random).withMoves(random);
      } while (!Collections.disjoint(drawn.faults(), Fault.TAMPERING));
      drawn = seed % 3 == 0 ? drawn : drawn.withOrders(random);
      drawn = seed < FIRST_WITH_OUTAGES ? drawn : drawn.withOutages(random);
      return seed % 7 < 3 ? drawn.withLanes(random) : drawn;
    }

    void play() {
      var workload = new Workload(fleet, swarm);
      var nemesis = new Nemesis(fleet, swarm, workload);
      fleet.foundCluster();
      for (int index = 0; index < swarm.replicas().size(); index++) {
        fleet.runUntil(
            fleet.requestBoard("board-" + index, swarm.replicas().get(index), List.of())
                ::isCreated);
      }
      workload.start();
      nemesis.start();
      follow(new SimulatedConsumer(BoardSelection.ALL));
      soon(() -> follow(new SimulatedConsumer(BoardSelection.ALL).startingNow()));
      soon(this::deleteForAWhile);
      fleet.runFor(Duration.ofNanos(swarm.durationNanos()));
      nemesis.stop();
      workload.stop();
      isOver = true;
      nemesis.finishOrders();
      Outages.awaitReturns(fleet);
      fleet.runFor(Duration.ofSeconds(6));
      fleet.boards().forEach(this::bringBackForGood);
      fleet.settle(workload::complaint);
      consumers.forEach(this::compare);
    }

    private void soon(Runnable action) {
      fleet.world().after(random.scaled(MILLIS, swarm.durationNanos() / 8), action);
    }

    private Submission sendOnce(Request request) {
      return fleet
          .planner("consumer")
          .withTimeout(Duration.ofSeconds(5))
          .withAttempts(1)
          .send(request, random.pick(fleet.serverIds()));
    }

    private void follow(SimulatedConsumer consumer) {
      consumers.add(consumer);
      poll(consumer);
    }

    private void poll(SimulatedConsumer consumer) {
      if (isOver) {
        return;
      } else if (random.oneIn(40) && consumer.nextRequest(0).selection().part().count() == 1) {
        consumers.remove(consumer);
        follow(consumer.splitOff(new BoardSelection.Part(0, 2)));
        follow(consumer.splitOff(new BoardSelection.Part(1, 2)));
        return;
      }
      sendOnce(consumer.nextRequest(random.oneIn(3) ? 1_000 : 0))
          .whenOver(
              asked -> {
                // A consumer that is killed loses the page together with its cursor.
                if (asked.lastAnswer() instanceof CatalogAnswer.Page page
                    && !isOver
                    && !random.oneIn(6)) {
                  consumer.store(bug.apply(page));
                  if (Outages.hasStandIns(fleet)) {
                    seen.merge(BESIDE_STAND_INS, 1, Integer::sum);
                  }
                }
                soon(() -> poll(consumer));
              });
    }

    private void deleteForAWhile() {
      if (!isOver) {
        String board =
            random.pick(fleet.boards().stream().filter(SimulatedBoard::isCreated).toList()).name();
        sendOnce(new CatalogRequest.SetDeleted(board, true, false))
            .whenOver(unused -> soon(() -> undelete(board)));
      }
    }

    private void undelete(String board) {
      sendOnce(new CatalogRequest.SetDeleted(board, false, false))
          .whenOver(unused -> soon(() -> soon(this::deleteForAWhile)));
    }

    /** A deletion without an answer may still be on its way, until another change overtakes it. */
    private void bringBackForGood(SimulatedBoard board) {
      for (boolean isDeleted : List.of(true, false)) {
        var order = new CatalogRequest.SetDeleted(board.name(), isDeleted, false);
        Submission sent = fleet.planner("admin").send(order, SimulatedFleet.A);
        fleet.runUntil(sent::isFinal);
        assertThat(sent.outcome()).isInstanceOf(Report.Accepted.class);
      }
    }

    private void compare(SimulatedConsumer consumer) {
      consumer.drain(fleet, SimulatedFleet.A);
      BoardSelection selection = consumer.nextRequest(0).selection();
      List<SimulatedBoard> boards =
          fleet.boards().stream().filter(it -> selection.includes(it.name())).toList();
      assertThat(consumer.boards())
          .containsExactlyInAnyOrderElementsOf(boards.stream().map(SimulatedBoard::name).toList());
      for (SimulatedBoard board : boards) {
        assertThat(consumer.hashOf(board.name())).isEqualTo(board.replicas().get(0).stateHash());
        assertThat(consumer.isDeleted(board.name())).isFalse();
      }
      consumer.events().forEach(event -> seen.merge(kindOf(event), 1, Integer::sum));
    }
  }

  private static String kindOf(FeedEvent event) {
    if (event instanceof FeedEvent.State given) {
      return given.reason().name();
    }
    return event instanceof FeedEvent.Fate fate ? fate.type().name() : "EDIT";
  }
}
