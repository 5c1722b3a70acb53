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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Event;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests that a watch reads a history of 10 MB at its own client's pace. D has no replica. */
final class PacedWatchTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4).withLanes(2));
  private final SimulatedBoard board = fleet.createBoard("north", A, B, C);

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

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,false"})
  void aPausedWatchWaitsWithoutHoldingUpAnother(boolean onMember, boolean local) {
    ServerId via = onMember ? B : D;
    var writer = fleet.planner("ines").via(A).settling();
    fleet.runUntil(writer.submit(board, book("aurora", "B1", 0, 10))::isConfirmed);
    String[] ops = Collections.nCopies(50, annotate("aurora", 4_000)).toArray(String[]::new);
    for (int i = 0; i < 50; i++) {
      fleet.runUntil(writer.submit(board, ops)::isConfirmed);
    }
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
}
