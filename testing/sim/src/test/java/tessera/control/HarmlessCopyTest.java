package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.backup.ClusterClient;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/** Tests that a kept copy which is too large, or deleted, harms no board and no backup. */
final class HarmlessCopyTest extends TwoDirectoriesScenario {
  @Test
  void aKeptCopyThatCannotBeReadIsMissingAndTheBoardsAreSaved() {
    String copy = makeUnreadableCopy();

    List<BackupArchive> taken = beginBackup();
    fleet.runUntil(() -> !taken.isEmpty());

    BackupManifest manifest = taken.get(0).manifest();
    assertThat(manifest.boards()).extracting(it -> it.spec().name()).containsExactly("north");
    assertThat(manifest.missing()).containsOnlyKeys(copy);
  }

  @Test
  void aKeptCopyThatIsFirstReadDuringTheBackupIsSavedWithItsApp() {
    makeUnreadableCopy();
    List<BackupArchive> taken = beginBackup();
    fleet.runFor(NOTICED);

    fleet.server(D).setHeap(1L << 30);
    fleet.restart(D);
    fleet.runUntil(() -> !taken.isEmpty());

    assertThat(taken.get(0).manifest().boards())
        .extracting(it -> it.spec().app())
        .containsExactly("berth-plan", "berth-plan");
  }

  @Test
  void noDuplicateTakesTheRoomOfItsReceiversOwnHistory() {
    loseAnEditWithD();
    List<SimulatedDisk> disks =
        fleet.servers().stream().filter(SimulatedServer::isUp).map(SimulatedServer::disk).toList();
    // With a fifth of the disk free, a history can no longer grow to its share.
    disks.forEach(it -> it.setCapacity((it.usedBytes() + it.archive().usedBytes()) * 5 / 4));
    fleet.runFor(AGES);
    fleet.restart(D);
    fleet.runFor(AGES);

    assertThat(status(A).keptCopies().get(0).holders()).containsExactly(D);

    disks.forEach(it -> it.setCapacity(1L << 40));
    await(() -> status(A).keptCopies().get(0).holders().size() == 3);
  }

  @Test
  void aHolderThatMissedADeletionFailsNoBackup() {
    loseAnEditWithD();
    fleet.restart(D);
    fleet.runFor(AGES);
    String copy = status(A).keptCopies().get(0).board();
    fleet.crash(D);
    fleet.runFor(NOTICED);
    order(new Command.Delete(copy), A);
    fleet.runFor(AGES);

    fleet.restart(D);

    for (int i = 0; i < 25; i++) {
      List<BackupArchive> taken = beginBackup();
      fleet.runUntil(() -> !taken.isEmpty());
      assertThat(taken.get(0).manifest().boards()).hasSize(1);
      fleet.runFor(Duration.ofMillis(200));
    }
  }

  private List<BackupArchive> beginBackup() {
    return BackupOfFleet.begin((request, then) -> askWithRetries(request, 20, then));
  }

  /** Gives up in the end, as the command does. */
  private void askWithRetries(BackupRequest request, int retries, Consumer<Answer> then) {
    long secondNanos = Duration.ofSeconds(1).toNanos();
    Consumer<Answer> onAnswer =
        answer -> {
          if (retries > 0 && ClusterClient.isWorthRetrying(answer)) {
            fleet.world().after(secondNanos, () -> askWithRetries(request, retries - 1, then));
          } else {
            fleet.world().after(1, () -> then.accept(answer));
          }
        };
    fleet.server(A).connect(() -> {}).orElseThrow().submitUnseen(request, secondNanos, onAnswer);
  }

  private void loseAnEditWithD() {
    beginUnchecked(FleetLayout.of(6));
    fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(F));
    fleet.runFor(NOTICED);
    confirm("unseen", D);
    fleet.crash(D, E);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(D, E), "north", true), A);
    confirm("later", F);
    fleet.runFor(AGES.multipliedBy(2));
  }

  /** Its server lacks the memory to replay it. */
  private String makeUnreadableCopy() {
    loseAnEditWithD();
    fleet.server(D).setHeap(1);
    fleet.restart(D);
    fleet.runFor(AGES);
    Report.KeptCopy copy = status(A).keptCopies().get(0);
    assertThat(copy.seq()).isNull();
    return copy.board();
  }
}
