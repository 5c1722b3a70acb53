package tessera.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.link.TestNetwork;
import tessera.server.audit.AuditCluster.Server;

@SuppressWarnings("NullAway")
final class ReplicatedAuditLogTest {
  private static final Answer DONE = new Report.Accepted("done");

  private AuditCluster cluster;
  private TestNetwork network;
  private Server a;
  private Server b;
  private Server c;

  @BeforeEach
  void start(@TempDir Path dir) {
    cluster = new AuditCluster(dir);
    network = cluster.network;
    a = cluster.startEmpty("a");
    b = cluster.startEmpty("b");
    c = cluster.startEmpty("c");
    network.runMillis(600);
  }

  @Test
  void anActionStartsOnlyWhenASecondServerHasItsEntry() {
    network.kill(c.process);
    b.process.paused = true;
    a.delete("north", DONE);
    network.runMillis(500);
    assertThat(a.started).isEmpty();

    b.process.paused = false;
    network.runUntil(() -> !a.started.isEmpty(), 400);
    network.kill(a.process);

    assertThat(b.entries().get(0))
        .extracting(AuditEntry::subject, AuditEntry::action, AuditEntry::target, AuditEntry::server)
        .containsExactly("ines", "delete", "north", "a");
  }

  @Test
  void aSoleSurvivorActsAndItsEntriesAreCopiedLater() {
    network.blocked = datagram -> true;
    a.delete("north", DONE);
    network.runUntil(() -> !a.started.isEmpty(), 2_000);

    network.blocked = datagram -> false;
    network.runMillis(10_000);

    assertThat(cluster.holdersOf("north")).containsExactly("a", "b", "c");
  }

  @Test
  void replacingEveryDiskInTurnLosesNothingAndThenAllIsQuiet() {
    for (int board = 0; board < 2_000; board++) {
      a.delete("board-" + board, DONE);
    }
    network.runMillis(2_000);
    List<AuditEntry> written = a.entries();

    for (String name : List.of("a", "b", "c")) {
      cluster.startEmpty(name);
      network.runMillis(5_000);
    }

    assertThat(written).hasSize(4_000);
    cluster.servers.values().forEach(server -> assertThat(server.entries()).isEqualTo(written));
    network.sent.clear();
    network.runMillis(60_000);
    assertThat(network.sent).isEmpty();
  }

  @Test
  void copiesAreFewInEveryZoneAndReplacedWhenTheirServersAreRemoved() {
    for (int i = 0; i < 9; i++) {
      cluster.startEmpty("abc".charAt(i % 3) + "-" + i);
    }
    network.runMillis(600);
    a.delete("north", DONE);

    for (int round = 0; round < 3; round++) {
      network.runMillis(5_000);
      List<String> holders = cluster.holdersOf("north");
      assertThat(holders).hasSizeBetween(3, 4);
      assertThat(holders).extracting(name -> name.charAt(0)).contains('a', 'b', 'c');
      network.kill(cluster.servers.remove(holders.get(round)).process);
    }
  }

  @Test
  void aDamagedJournalIsSetAsideAndRepairedFromAPeer() throws IOException {
    a.delete("north", DONE);
    a.delete("south", DONE);
    network.runMillis(2_000);
    Path journal = filesOf(b).get(0);
    Files.writeString(journal, Files.readString(journal).replaceFirst("ines", "otto"));
    assertThat(b.requestedTargets()).containsExactly("south");

    b = cluster.start("b", b.folder);
    network.runMillis(5_000);

    assertThat(b.entries()).isEqualTo(a.entries());
    assertThat(filesOf(b).get(1)).content().contains("otto", "south");
  }

  @Test
  void retriesShareAnEntryUntilThereIsAnOutcome() {
    for (Answer answer :
        List.of(
            new Answer.Unknown("late"),
            DONE,
            new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, ""))) {
      a.delete("north", answer);
      network.runMillis(1_000);
    }

    assertThat(a.entries())
        .extracting(entry -> entry.id().substring(17) + " " + entry.status())
        .containsExactly("1 requested", "1 done", "2 requested", "2 no_such_board");
  }

  @Test
  void aServerThatCannotWriteActsOnceTwoOthersHaveItsEntry() throws IOException {
    Files.delete(a.folder);
    for (String board : List.of("north", "south")) {
      c.process.paused = true;
      a.delete(board, DONE);
      network.runMillis(300);
      assertThat(a.started).doesNotContain(board);

      c.process.paused = false;
      network.runUntil(() -> a.started.contains(board), 400);
      assertThat(b.requestedTargets()).contains(board);
      assertThat(c.requestedTargets()).contains(board);
      network.runMillis(5_000);
    }

    Files.createDirectory(a.folder);
    network.runMillis(2_000);

    assertThat(a.entries()).hasSize(4).isEqualTo(b.entries());
  }

  @Test
  void aBoardCanBeDeletedWhenNoServerCanWrite() throws IOException {
    for (Server server : cluster.servers.values()) {
      Files.delete(server.folder);
    }
    for (String board : List.of("north", "south")) {
      a.delete(board, DONE);
      network.runUntil(() -> a.started.contains(board), 1_100);
    }

    for (Server server : cluster.servers.values()) {
      Files.createDirectory(server.folder);
    }
    network.runMillis(5_000);

    assertThat(cluster.holdersOf("south")).containsExactly("a", "b", "c");
  }

  @Test
  void aSoleSurvivorOfManyDoesNotWaitForEachInTurn() {
    for (int i = 0; i < 20; i++) {
      cluster.startEmpty("d-" + i);
    }
    network.runMillis(600);
    network.blocked = datagram -> true;

    a.delete("north", DONE);

    network.runUntil(() -> !a.started.isEmpty(), 1_100);
  }

  @Test
  void actionsAreRefusedOnlyWhenUnwrittenEntriesFillTheirMemory() throws IOException {
    Files.delete(a.folder);
    String longName = "x".repeat(16 << 10);
    int taken = 0;
    while (a.answers.isEmpty() && taken < 10_000) {
      a.delete(longName + taken++, DONE);
    }

    assertThat(a.answers).singleElement().isInstanceOf(Answer.Refused.class);
    assertThat(taken).isBetween(500, 1_024);
    network.runMillis(1_100);
    assertThat(a.started.size()).isEqualTo(taken - 1);
  }

  /** Each server loses its disk or crashes in the middle of a stream of actions. */
  @Test
  void noActionThatStartedIsLostWithAnyOneServer() {
    Random random = network.random;
    network.loss = 0.05;
    network.duplication = 0.05;
    var started = new ArrayList<String>();
    for (int round = 0; round < 20; round++) {
      for (int i = random.nextInt(1, 10); i > 0; i--) {
        for (Server server : cluster.servers.values()) {
          server.delete(round + "-" + i + server.process.id, DONE);
        }
        network.runMillis(random.nextInt(8));
      }
      String name = List.of("a", "b", "c").get(random.nextInt(3));
      Server victim = cluster.servers.get(name);
      started.addAll(victim.started);
      if (random.nextBoolean()) {
        cluster.startEmpty(name);
      } else {
        cluster.start(name, victim.folder);
      }
      network.runMillis(10_000);
    }

    cluster.servers.values().forEach(server -> started.addAll(server.started));
    assertThat(started).hasSizeGreaterThan(100);
    for (Server server : cluster.servers.values()) {
      assertThat(server.requestedTargets()).doesNotHaveDuplicates().containsAll(started);
    }
  }

  private static List<Path> filesOf(Server server) throws IOException {
    try (Stream<Path> files = Files.list(server.folder)) {
      return files.sorted().toList();
    }
  }
}
