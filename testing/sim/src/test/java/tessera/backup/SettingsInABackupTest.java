package tessera.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Quota;
import tessera.api.Request;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** Tests what a backup and a restore make of deletions, retention, sizes and pins. */
final class SettingsInABackupTest {
  private SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aBoardThatIsEmptiedAndClosedMeanwhileTakesNoShipWithIt(long seed) {
    fleet = SimulatedFleet.withSeed(seed, FleetLayout.of(4));
    var random = new Random(seed);
    SimulatedBoard main = fleet.createBoard("main", A, B, C);
    List<SimulatedBoard> quays =
        IntStream.range(0, 12).mapToObj(k -> fleet.createBoard("quay" + k, B, C, D)).toList();
    for (SimulatedBoard quay : quays) {
      fleet.runUntil(fleet.planner("ines").submit(quay, book(quays.indexOf(quay)))::isConfirmed);
    }
    var operator = new SimulatedOperator(fleet, ofMillis(10).toNanos());
    var taken = new ArrayList<BackupArchive>();
    operator.backUp(operator, 1, taken::add);

    for (int k = 0; k < quays.size() && taken.isEmpty(); k++) {
      SimulatedBoard quay = quays.get(k);
      fleet.runFor(ofMillis(random.nextInt(100)));
      var move = fleet.planner("ines").submit(quay.part(Ops.cancel("c" + k)), main.part(book(k)));
      fleet.runUntil(move::isConfirmed);
      if (random.nextBoolean()) {
        ask(new CatalogRequest.SetDeleted(quay.name(), true, false));
      } else {
        fleet.runUntil(fleet.requestDeletion(quay, A)::isFinal);
      }
    }
    fleet.runUntil(() -> !taken.isEmpty());

    BackupManifest manifest = taken.get(0).manifest();
    String live =
        manifest.boards().stream()
            .map(board -> board.spec().name())
            .filter(name -> !manifest.origin().marksOf(name).isDeleted())
            .map(name -> new String(taken.get(0).stateOf(name), UTF_8))
            .reduce("", String::concat);
    assertThat(IntStream.range(0, quays.size())).allMatch(k -> live.contains("\"c" + k + "\""));
  }

  @Test
  void aQuotaLeavesARestoredBoardItsRetention() {
    fleet.createBoard("trial", A, B, C);
    ask(new Request.Retention("trial", 90));
    BackupArchive archive = backUp();

    found(3);
    var quotas = List.of(new Quota("*", Quota.UNLIMITED, Quota.UNLIMITED, 30));
    fleet.servers().forEach(it -> it.inNextTurn(0, () -> it.node(0).useQuotas(() -> quotas)));
    fleet.runFor(ofSeconds(2));
    restore(archive);

    assertThat(ask(new Request.Retention("trial", 0)))
        .hasFieldOrPropertyWithValue("retainDays", 90);
    assertThat(ask(new Request.Retention("trial", 91)))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.OVER_QUOTA);
  }

  @Test
  void theRequestsThatMadeBoardsStillFitAfterAResizeAndWithoutTheirPins() {
    Request.CreateBoard resized = creation("resized", 3, List.of());
    Request.CreateBoard pinned = creation("pinned", 3, List.of(B, C, D));
    fleet.foundCluster();
    List.of(resized, pinned).forEach(this::ask);
    ask(new Command.Resize("resized", 4));

    for (int servers : List.of(4, 3, 3)) {
      BackupArchive archive = backUp();
      found(servers);
      restore(archive);

      assertThat(List.of(resized, pinned)).map(this::ask).containsOnly(new Answer.Created(false));
      assertThat(ask(creation("pinned", 3, List.of(A, B, C))))
          .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.CONFLICT);
    }
  }

  @Test
  void aRestoreThatHasEndedCanBeRepeatedAfterAPurge() {
    fleet.createBoard("north", A, B, C);
    fleet.createBoard("trial", A, B, C);
    BackupArchive archive = backUp();
    found(3);
    restore(archive);

    ask(new Command.Delete("trial"));

    assertThat(restore(archive).boards()).isOne();
  }

  @Test
  void neitherAReleaseNorServersThatWouldDropTheMarksTakeTheBackup() {
    fleet.createBoard("north", A, B, C);
    BackupArchive archive = backUp();
    ClusterClient ofFormat12 =
        (request, then) -> {
          assertThat(request).isInstanceOf(BackupRequest.ListServers.class);
          then.accept(new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "unknown request"));
        };

    assertThat(ArchiveFormat.of(archive.manifest(), archive.records()))
        .isEqualTo(Formats.BOARD_MARKS);
    assertThatThrownBy(
            new Restore(ofFormat12, archive, 1, OptionalLong.empty(), 1, it -> {})::start)
        .hasMessageContaining("too old");
  }

  @Test
  void aBackupThatCannotLearnTheServersAddressesFails() {
    fleet.createBoard("north", A, B, C);
    var operator = new SimulatedOperator(fleet, 1);
    ClusterClient way =
        (request, then) -> {
          if (request instanceof BackupRequest.ListServers) {
            then.accept(new Answer.Unknown("no answer"));
          } else {
            operator.ask(request, then);
          }
        };
    operator.backUp(way, 1, unused -> {});

    assertThatThrownBy(() -> fleet.runFor(ofSeconds(5))).hasStackTraceContaining("the directory");
  }

  private static String book(int ship) {
    return Ops.book("c" + ship, "B1", ship, ship + 1);
  }

  private static Request.CreateBoard creation(String name, int replicas, List<ServerId> pins) {
    return new Request.CreateBoard(
        name, "berth-plan", replicas, "", pins, Ops.INIT.getBytes(UTF_8));
  }

  private BackupArchive backUp() {
    var records = new ArrayList<byte[]>();
    var taken = new ArrayList<BackupManifest>();
    new Backup(this::askAsCommand, record -> records.add(record) ? records.size() - 1 : -1, 2)
        .start(taken::add);
    fleet.runUntil(() -> !taken.isEmpty());
    return new BackupArchive(taken.get(0), records::get, List.of(new BerthPlanApp()));
  }

  private void askAsCommand(BackupRequest request, Consumer<Answer> then) {
    fleet.planner("archivist").send(request, A).whenOver(over -> then.accept(over.outcome()));
  }

  /** The checkers know only boards that were made in their own fleet. */
  private void found(int servers) {
    fleet = SimulatedFleet.unchecked(2, FleetLayout.of(servers));
    fleet.foundCluster();
  }

  private Restore.Summary restore(BackupArchive archive) {
    var done = new ArrayList<Restore.Summary>();
    new Restore(this::askAsCommand, archive, 1, OptionalLong.empty(), 2, done::add).start();
    fleet.runUntil(() -> !done.isEmpty());
    return done.get(0);
  }

  private Answer ask(Request request) {
    var sent = fleet.planner("admin").send(request, A);
    fleet.runUntil(sent::isFinal);
    return sent.outcome();
  }
}
