package tessera.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Event;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedWatch;

/** Tests that a watch reads the history at its own client's pace. D has no replica. */
final class PacedWatchTest {
  private SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4).withLanes(2));
  private SimulatedBoard board = fleet.createBoard("north", A, B, C);

  private final class Reader implements Consumer<Event> {
    final List<Event> events = new ArrayList<>();
    Service.Watch watch = () -> {};
    boolean pauses;

    Reader(ServerId via, boolean local) {
      fleet
          .server(via)
          .inNextTurn(
              () ->
                  watch =
                      fleet
                          .server(via)
                          .service()
                          .watch("north", OptionalLong.of(1), local, unused -> {}, this));
    }

    @Override
    public void accept(Event event) {
      events.add(event);
      watch.setPaused(pauses);
    }

    List<Long> seqs() {
      return events.stream()
          .filter(Event.Edit.class::isInstance)
          .map(it -> ((Event.Edit) it).seq())
          .toList();
    }
  }

  @Test
  void aWatcherThatACrowdsReplayKeepsFromItsEventsIsToldSoAndGetsThemLater() {
    writeHistory(10);
    SimulatedBoard other = fleet.createBoard("south", A, B, C);
    SimulatedWatch watch = fleet.planner("omar").via(D).watch(other);
    fleet.runUntil(watch::isUpToDate);
    fleet.network().narrow(D, 20_000_000);
    List<Reader> crowd = Stream.generate(() -> new Reader(D, false)).limit(100).toList();
    fleet.runFor(ofSeconds(1));

    fleet.runUntil(fleet.planner("ines").via(A).submit(other)::isConfirmed);
    fleet.runFor(ofSeconds(5));

    assertThat(watch.events())
        .anyMatch(it -> it instanceof Event.Edit || it instanceof Event.Stalled);
    long last = board.seq();
    fleet.runUntil(
        () -> watch.isUpToDate() && crowd.stream().allMatch(it -> it.seqs().contains(last)));
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,false"})
  void aPausedWatchWaitsWithoutHoldingUpAnother(boolean onMember, boolean local) {
    ServerId via = onMember ? B : D;
    writeHistory(50);
    fleet.network().narrow(D, 20_000_000);
    List<Long> all = LongStream.rangeClosed(2, board.seq()).boxed().toList();

    var slow = new Reader(via, local);
    slow.pauses = true;
    fleet.runFor(ofSeconds(5));
    var fast = new Reader(via, local);
    fleet.runFor(ofSeconds(5));

    assertThat(fast.seqs()).isEqualTo(all);
    assertThat(slow.seqs()).isNotEmpty().hasSizeLessThan(all.size());

    slow.pauses = false;
    fleet.server(via).inNextTurn(() -> slow.watch.setPaused(false));
    fleet.runFor(ofSeconds(5));

    assertThat(slow.seqs()).isEqualTo(all);
    assertThat(slow.events).noneMatch(Event.Stalled.class::isInstance);
  }

  @Test
  @ExpectedToFail(
      value = "the member does not know that the other server's clients are backlogged",
      withExceptions = Violation.class)
  void aBackloggedServerWithoutTheBoardGetsLittleMoreAfterAPause() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4));
    board = fleet.createBoard("north", A, B, C);
    var writer = fleet.planner("ines").via(A).settling();
    fleet.runUntil(writer.submit(board, book("aurora", "B1", 0, 10))::isConfirmed);
    for (int i = 0; i < 100; i++) {
      fleet.runUntil(writer.submit(board, annotate("aurora", 4_000))::isConfirmed);
    }
    List.of(B, D)
        .forEach(it -> fleet.server(it).node(0).boards().heap().countClients(() -> 1L << 40));
    var onMember = new Reader(B, true);
    var elsewhere = new Reader(D, false);

    onMember.pauses = true;
    elsewhere.pauses = true;
    fleet.runFor(ofSeconds(5));

    assertThat(onMember.seqs()).hasSize(1);
    int edits = elsewhere.seqs().size();
    Violation.require(edits <= 4, "a watch keeps to its client's pace", "it got %d edits", edits);
  }

  /** Confirms edits of 200 kB each. */
  private void writeHistory(int edits) {
    var writer = fleet.planner("ines").via(A).settling();
    fleet.runUntil(writer.submit(board, book("aurora", "B1", 0, 10))::isConfirmed);
    String[] ops = Collections.nCopies(50, annotate("aurora", 4_000)).toArray(String[]::new);
    for (int i = 0; i < edits; i++) {
      fleet.runUntil(writer.submit(board, ops)::isConfirmed);
    }
  }
}
