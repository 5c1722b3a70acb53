package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedWatch;

/**
 * A watcher is told of a stall only if its server reaches no working replica, because a page is
 * read-only during a stall. The board is on A to E, and F holds no replica.
 */
class WatchStatusTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(6));
  private final SimulatedBoard board = fleet.createBoard("north", A, B, C, D, E);

  /** After a short cut, a replica hears from the majority before it learns that it is left out. */
  @ParameterizedTest
  @MethodSource("cutMillis")
  void aCutIsReportedOnceAndSoIsItsEnd(int cutMillis) {
    List<SimulatedWatch> watches = List.of(watchVia(A), watchVia(B));

    fleet.isolate(A, B);
    fleet.runFor(Duration.ofMillis(cutMillis));
    fleet.heal();
    fleet.runFor(Duration.ofSeconds(5));

    for (SimulatedWatch watch : watches) {
      assertThat(statusesOf(watch)).containsExactly("Stalled", "Live");
    }
  }

  static IntStream cutMillis() {
    return IntStream.iterate(1000, millis -> millis <= 2200, millis -> millis + 20);
  }

  @Test
  void theStallOfOneFeedIsNotReportedWhileAnotherMemberCanServe() {
    SimulatedWatch watch = watchVia(F);

    for (ServerId member : List.of(A, B, C, D, E)) {
      for (ServerId other : List.of(A, B, C, D, E)) {
        if (!other.equals(member)) {
          fleet.network().cut(member, other);
        }
      }
      fleet.runFor(Duration.ofSeconds(3));
      fleet.heal();
      fleet.runUntil(board::isCaughtUp);
    }

    assertThat(statusesOf(watch)).isEmpty();
    assertThat(watch.isUpToDate()).isTrue();
  }

  @Test
  void aWatchThatBeginsOnAMinoritySideGetsTheStaleStateAndThenTheStall() {
    fleet.isolate(A, B, F);
    fleet.runFor(Duration.ofSeconds(3));

    for (ServerId server : List.of(A, F)) {
      SimulatedWatch watch = fleet.planner("via-" + server.name()).via(server).watch(board);
      fleet.runFor(Duration.ofSeconds(2));

      assertThat(watch.events()).first().isInstanceOf(Event.Snapshot.class);
      assertThat(statusesOf(watch)).containsExactly("Stalled");
    }
  }

  /** The snapshot takes about two seconds, which is longer than the pause between searches. */
  @Test
  void itAlsoGetsThemBehindANarrowLink() {
    for (int i = 0; i < 60; i++) {
      String call = "c" + i;
      confirm(book(call, "B1", 10L * i, 10L * i + 5), annotate(call, 3_500));
    }
    fleet.isolate(A, B, F);
    fleet.network().narrow(F, 100_000);
    fleet.runFor(Duration.ofSeconds(3));

    SimulatedWatch watch = fleet.planner("omar").via(F).watch(board);
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(watch.events()).first().isInstanceOf(Event.Snapshot.class);
    assertThat(statusesOf(watch)).containsExactly("Stalled");
  }

  /** About 2 MB of events are queued for F, whose link carries 100 kB a second. */
  @Test
  void aStallIsReportedInTimeBehindABacklogOfEvents() {
    confirm(book("aurora", "B1", 0, 10));
    SimulatedWatch watch = watchVia(F);
    fleet.network().narrow(F, 100_000);
    for (int i = 0; i < 600; i++) {
      confirm(annotate("aurora", 3_500));
    }

    for (ServerId member : board.roster()) {
      board.roster().stream()
          .filter(other -> !other.equals(member))
          .forEach(other -> fleet.network().cut(member, other));
    }
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(statusesOf(watch)).containsExactly("Stalled");
  }

  @Test
  void aWatcherWhoseEventsWereDelayedIsLiveOnceItHasThemAll() {
    confirm(book("aurora", "B1", 0, 10));
    SimulatedWatch watch = watchVia(F);
    fleet.network().narrow(F, 100_000);
    for (int i = 0; i < 600; i++) {
      confirm(annotate("aurora", 3_500));
    }

    fleet.runFor(Duration.ofSeconds(60));

    assertThat(statusesOf(watch)).containsExactly("Stalled", "Live");
    assertThat(watch.isUpToDate()).isTrue();
  }

  private void confirm(String... ops) {
    fleet.runUntil(fleet.planner("ines").via(A).submit(board, ops)::isConfirmed);
  }

  private SimulatedWatch watchVia(ServerId server) {
    SimulatedWatch watch = fleet.planner("via-" + server.name()).via(server).watch(board);
    fleet.runUntil(watch::isUpToDate);
    return watch;
  }

  private static List<String> statusesOf(SimulatedWatch watch) {
    return watch.events().stream()
        .filter(event -> event instanceof Event.Stalled || event instanceof Event.Live)
        .map(event -> event.getClass().getSimpleName())
        .toList();
  }
}
