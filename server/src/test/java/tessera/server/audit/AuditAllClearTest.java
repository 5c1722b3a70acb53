package tessera.server.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.Report;
import tessera.server.audit.AuditCluster.Server;

/** An operator wipes each server the moment that the audit log allows it. */
class AuditAllClearTest {
  /** Their journal takes many messages to copy. */
  private static final int ACTIONS = 2_000;

  private AuditCluster cluster;
  private Server author;

  @BeforeEach
  void recordManyActions(@TempDir Path dir) {
    cluster = new AuditCluster(dir);
    author = cluster.startEmpty("a");
    for (int action = 0; action < ACTIONS; action++) {
      author.delete("board-" + action, new Report.Accepted(""));
    }
    cluster.network.runMillis(1_000);
    cluster.startEmpty("b");
    cluster.startEmpty("c");
  }

  @Test
  void disksThatAreReplacedInTurnLoseNoRecord() {
    cluster.network.runMillis(10_000);

    for (String name : new String[] {"a", "b", "c"}) {
      assertThat(refill(name).requestedTargets()).hasSize(ACTIONS);
    }
  }

  @Test
  void norDoTheyIfALineIsDamagedInEveryCopy() throws IOException {
    cluster.network.runMillis(10_000);
    for (String name : new String[] {"a", "b", "c"}) {
      Path folder = requireNonNull(cluster.servers.get(name)).folder;
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.filter(it -> it.toString().endsWith(".audit")).toList()) {
          String text = Files.readString(file);
          Files.writeString(
              file, text.replace("board-7\"", "coard-7\"").replace("board-900\"", "coard-900\""));
        }
      }
      cluster.start(name, folder);
    }

    for (String name : new String[] {"a", "b", "c"}) {
      assertThat(refill(name).requestedTargets()).hasSize(ACTIONS - 2).doesNotHaveDuplicates();
    }
  }

  @Test
  void aServerHasPassedItsRecordsOnOnlyWhenTwoOthersHaveThem() {
    cluster.network.runUntil(author.log.copies()::arePassedOn, 30_000);

    assertThat(cluster.holdersOf("board-" + (ACTIONS - 1))).containsExactly("a", "b", "c");
  }

  @Test
  void recordsThatNoNeighbourCanStoreAreNotPassedOn() throws IOException {
    cluster.network.runMillis(10); // They open their disks.
    requireNonNull(cluster.servers.get("b")).failDisk();
    requireNonNull(cluster.servers.get("c")).failDisk();
    cluster.network.runMillis(10_000);
    assertThat(author.log.copies().arePassedOn()).isFalse();

    Server roomy = cluster.startEmpty("d");
    cluster.network.runUntil(author.log.copies()::arePassedOn, 30_000);
    assertThat(roomy.requestedTargets()).hasSize(ACTIONS);
  }

  @Test
  void aJournalThatANeighbourCannotReadDoesNotKeepAServerWaiting() {
    cluster.network.runMillis(10_000);
    refill("b").failReadsOf(author);

    assertThat(refill("c").requestedTargets()).hasSize(ACTIONS);
  }

  @Test
  void aNeighbourThatANewServerHasNeverReachedDoesNotKeepItWaiting() {
    Server away = requireNonNull(cluster.servers.get("b"));
    Server added = cluster.startEmpty("d");
    cluster.network.blocked = datagram -> datagram.isFrom(away.process);
    added.unreachable.add(away.process.id);

    cluster.network.runUntil(() -> added.log.copies().areRefilled(() -> {}), 30_000);

    assertThat(added.monitored).isEmpty();
  }

  private Server refill(String name) {
    Server wiped = cluster.startEmpty(name);
    cluster.network.runUntil(() -> wiped.log.copies().areRefilled(() -> {}), 30_000);
    return wiped;
  }
}
