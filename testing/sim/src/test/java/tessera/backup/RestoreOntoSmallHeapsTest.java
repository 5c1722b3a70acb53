package tessera.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardSpec;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;
import tessera.sim.world.RarePath;

/** Tests restoring 24 boards, of which every other one is large, onto servers with little heap. */
class RestoreOntoSmallHeapsTest {
  private static final int BOARDS = 24;
  private static final int ATTEMPTS = 40;

  /** A backup, and the heap that its boards took on a server that had them all. */
  private record Past(BackupArchive archive, long bytes) {}

  private static final Past PAST = live();

  private final List<Restore.Summary> done = new ArrayList<>();
  private SimulatedFleet fleet = found(3);

  @Test
  void aFullClusterFitsOnTheSameServers() {
    setHeap(PAST.bytes() / 2 * 5, List.of(A, B, C));

    restore(32);

    assertThat(fleet.server(A).metric("board_state_bytes")).isLessThan(PAST.bytes() / 4 * 5);
  }

  @Test
  void theLargeBoardsAreSpreadOverAllServers() {
    fleet = found(6);
    long heap = PAST.bytes() / 4 * 5;
    setHeap(heap, fleet.serverIds());

    restore(1);

    assertThat(fleet.servers()).allMatch(it -> it.metric("board_state_bytes") < heap / 2);
  }

  @Test
  void oneBoardThatFillsItsServersGetsThemToItself() {
    BackupManifest all = PAST.archive().manifest();
    List<BackupManifest.Entry> boards =
        IntStream.range(0, BOARDS)
            .filter(i -> i == 0 || i % 2 == 1)
            .mapToObj(all.boards()::get)
            .toList();
    var archive =
        new BackupArchive(
            new BackupManifest(boards), PAST.archive().records(), PAST.archive().apps());
    fleet = found(6);
    // The large board fills two fifths of three servers, and the others fit on the other three.
    setHeap(
        Collections.max(Restore.rehearse(archive).heapBytes().values()) / 2 * 5L,
        fleet.serverIds());

    restore(archive, 1);

    fleet.runFor(Duration.ofMinutes(2));
    assertThat(fleet.count(RarePath.ROSTERS_PROPOSED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void oneThatDoesNotFitIsRefusedAndGoesOnWhenTheHeapIsRaised(int smallServers) {
    long heap = PAST.bytes() / 2;
    List<ServerId> small = List.of(C, B, A).subList(0, smallServers);
    setHeap(heap, small);

    assertThatThrownBy(() -> restore(32))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("raise its heap");

    fleet.runFor(Duration.ofSeconds(10));
    assertThat(small).allMatch(it -> fleet.server(it).metric("board_state_bytes") < heap / 5 * 3);
    for (int restarts = 0; restarts < 3; restarts++) {
      fleet.restart(A, B, C);
      fleet.runFor(Duration.ofSeconds(10));
    }
    assertThat(small).allMatch(it -> fleet.server(it).metric("board_state_bytes") < heap / 3 * 2);
    setHeap(3 * PAST.bytes(), small);
    restore(32);
  }

  @Test
  void aClusterThatFitsOnItsLargeServersIsRestoredBesideSmallOnes() {
    fleet = found(6);
    setHeap(PAST.bytes() / 4, fleet.serverIds().subList(3, 6));

    restore(32);
  }

  @Test
  @ExpectedToFail(
      value = "placement spreads over zones before it looks at heaps",
      withExceptions = Violation.class)
  void aClusterThatFitsInTwoZonesIsRestoredBesideAZoneOfSmallHeaps() {
    fleet = found(6);
    setHeap(PAST.bytes() / 4, List.of(C, F));

    try {
      restore(32);
    } catch (BackupException e) {
      assertThat(e).hasMessageContaining("raise its heap");
      throw new Violation("a backup that fits is restored", e.toString());
    }
  }

  private void restore(int width) {
    restore(PAST.archive(), width);
  }

  private void restore(BackupArchive archive, int width) {
    var command = new Command();
    new Restore(command, archive, 1, OptionalLong.empty(), width, done::add).start();
    fleet.runUntil(() -> !done.isEmpty() || command.failure != null);
    if (command.failure != null) {
      throw command.failure;
    }
  }

  /** Retries each request through all servers for a while, and ends at the first failure. */
  private final class Command implements ClusterClient {
    private @Nullable BackupException failure;

    @Override
    public void ask(BackupRequest request, Consumer<Answer> answer) {
      attempt(request, 1, answer);
    }

    private void attempt(BackupRequest request, int number, Consumer<Answer> answer) {
      List<ServerId> servers = fleet.serverIds();
      ServerId via =
          servers.get(Math.floorMod(request.board().hashCode() + number, servers.size()));
      fleet
          .server(via)
          .connect(() -> {})
          .orElseThrow()
          .submitUnseen(
              request,
              SECONDS,
              given -> {
                boolean retries =
                    number < ATTEMPTS
                        && (given instanceof Answer.Refused || given instanceof Answer.Unknown);
                Runnable next =
                    retries
                        ? () -> attempt(request, number + 1, answer)
                        : () -> answer.accept(given);
                fleet.world().after(retries ? SECONDS / 4 : 1, () -> run(next));
              });
    }

    private void run(Runnable step) {
      try {
        if (failure == null) {
          step.run();
        }
      } catch (BackupException e) {
        failure = e;
      }
    }
  }

  private void setHeap(long bytes, List<ServerId> servers) {
    servers.forEach(server -> fleet.server(server).setHeap(bytes));
    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    fleet.runFor(Duration.ofSeconds(10));
  }

  private static SimulatedFleet found(int servers) {
    var fresh = SimulatedFleet.withSeed(1, new FleetLayout(servers, 3, false));
    fresh.foundCluster();
    return fresh;
  }

  private static Past live() {
    var old = SimulatedFleet.withSeed(3, FleetLayout.of(3));
    for (int i = 0; i < BOARDS; i++) {
      SimulatedBoard board = old.createBoard("b" + (10 + i), A, B, C);
      String[] ops =
          IntStream.range(0, i % 2 == 0 ? 55 : 1)
              .boxed()
              .flatMap(
                  c -> Stream.of(Ops.book("c" + c, "B1", c, c + 1), Ops.annotate("c" + c, 4_000)))
              .toArray(String[]::new);
      old.runUntil(old.planner("ines").submit(board, ops)::isConfirmed);
    }
    var operator = new SimulatedOperator(old, 1);
    var taken = new ArrayList<BackupArchive>();
    operator.backUp(operator, 2, taken::add);
    old.runUntil(() -> !taken.isEmpty());
    old.settle();
    return new Past(unpinned(taken.get(0)), old.server(A).metric("board_state_bytes"));
  }

  private static BackupArchive unpinned(BackupArchive archive) {
    List<BackupManifest.Entry> boards =
        archive.manifest().boards().stream()
            .map(
                it ->
                    new BackupManifest.Entry(
                        new BoardSpec(it.spec().name(), it.spec().app(), 3, "", List.of(), ""),
                        it.seq(),
                        it.judged(),
                        it.records()))
            .toList();
    return new BackupArchive(new BackupManifest(boards), archive.records(), archive.apps());
  }
}
