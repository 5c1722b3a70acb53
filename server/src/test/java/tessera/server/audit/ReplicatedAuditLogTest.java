package tessera.server.audit;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.PATH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogRequest;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.link.TestNetwork;
import tessera.server.audit.AuditCluster.Server;
import tessera.testing.BrokenPromise;

@SuppressWarnings("NullAway")
final class ReplicatedAuditLogTest {
  private static final Answer DONE = new Report.Accepted("done");
  private static final Answer NO_BOARD =
      new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, "");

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
    a.ask(new AdminAction("ines", "accept-loss", "north", ""), DONE);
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
  void damageUnderARunningServerIsMendedAndNotPassedOn() throws IOException {
    recordTwoDeletions();
    damageFirstLine(b);

    network.blocked = datagram -> datagram.isFrom(a.process);
    Server empty = cluster.startEmpty("c");
    network.runMillis(3_000);
    network.blocked = datagram -> false;
    network.runMillis(10_000);

    assertThat(empty.entries()).hasSize(4).isEqualTo(a.entries()).isEqualTo(b.entries());
  }

  @Test
  void aLineThatIsDamagedEverywhereStopsNoLaterAction() throws IOException {
    recordTwoDeletions();
    for (Server server : List.of(a, b, c)) {
      damageFirstLine(server);
    }
    assertThat(cluster.holdersOf("north")).isEmpty();
    network.runMillis(2_000);

    a.delete("east", DONE);
    network.runMillis(5_000);

    assertThat(a.started).contains("east");
    assertThat(cluster.holdersOf("east")).containsExactly("a", "b", "c");
  }

  @Test
  void anUnreadableJournalHoldsUpNoOther() {
    b.delete("north", DONE);
    network.runMillis(2_000);
    a.failReadsOf(b);
    cluster.startEmpty("b");
    cluster.startEmpty("c");
    network.runMillis(5_000);

    a.delete("south", DONE);
    network.runMillis(5_000);

    assertThat(cluster.servers.get("b").requestedTargets()).containsExactly("south");
    assertThat(cluster.servers.get("c").requestedTargets()).containsExactly("south");
  }

  @Test
  void theLogIsReadDespiteAnUnreadableFile() {
    recordTwoDeletions();
    b.failReadsOf(a);

    var pages = new ArrayList<AuditLog.Page>();
    b.log.read(AuditLog.Cursor.START, pages::add);
    network.runMillis(60_000);

    assertThat(pages).isNotEmpty();
    assertThat(pages.get(0).spans()).extracting(AuditLog.Span::isSound).containsExactly(false);
  }

  @Test
  void aLineThatIsDamagedEverywhereHidesNoLaterOne() throws IOException {
    recordTwoDeletions();
    for (String name : List.of("a", "b", "c")) {
      damageFirstLine(cluster.servers.get(name));
      cluster.start(name, cluster.servers.get(name).folder);
    }
    network.runMillis(5_000);

    assertThat(cluster.holdersOf("south")).containsExactly("a", "b", "c");
  }

  @Test
  void theRecordOfAnActionThatStartedOutlivesAnyOneDisk() {
    network.blocked = datagram -> true;
    a.delete("north", DONE);
    network.runMillis(3_000);

    Server empty = cluster.startEmpty("a");
    network.blocked = datagram -> false;
    network.runMillis(5_000);

    assertThat(empty.requestedTargets()).isEqualTo(a.started);
  }

  @Test
  void aPageSaysWhichPartOfAJournalIsDamaged() throws IOException {
    recordTwoDeletions();
    damageFirstLine(b);

    var pages = new ArrayList<AuditLog.Page>();
    b.log.read(AuditLog.Cursor.START, pages::add);
    network.runUntil(() -> !pages.isEmpty(), 100);

    long journal = a.process.member.incarnation();
    String text = Files.readString(filesOf(a).get(0));
    int second = text.indexOf('\n') + 1;
    assertThat(pages.get(0).spans())
        .containsExactly(
            new AuditLog.Span(journal, 0, second, false),
            new AuditLog.Span(journal, second, text.length(), true));
  }

  @Test
  void aServerThatIsAloneMayDeleteItsKeptCopy() {
    network.blocked = datagram -> true;
    a.delete(KeptCopyName.of(a.process.id, "first", "north"), DONE);
    network.runUntil(() -> !a.started.isEmpty(), 1_100);
  }

  private void recordTwoDeletions() {
    a.delete("north", DONE);
    a.delete("south", DONE);
    network.runMillis(2_000);
  }

  private static void damageFirstLine(Server server) throws IOException {
    Path journal = filesOf(server).get(0);
    Files.writeString(journal, Files.readString(journal).replaceFirst("ines", "otto"));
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
    a.failDisk();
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
  void aJournalThatNoServerCanReadDoesNotStopLaterActions() throws IOException {
    for (String name : List.of("a", "b", "c")) {
      Path folder = cluster.servers.get(name).folder;
      Files.createDirectory(folder.resolve("0123456789abcdef.audit")); // Reading it fails.
      cluster.start(name, folder);
    }
    Server restarted = cluster.servers.get("a");
    network.runMillis(2_000);

    restarted.ask(new AdminAction("ines", "create", "north", ""), DONE);
    network.runMillis(3_000);

    assertThat(restarted.started).containsExactly("north");
    assertThat(cluster.holdersOf("north")).containsExactly("a", "b", "c");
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

    a.ask(new AdminAction("ines", "accept-loss", "north", ""), DONE);

    network.runUntil(() -> !a.started.isEmpty(), 1_100);
  }

  @Test
  void rescuesAreRefusedOnlyWhenUnwrittenEntriesFillTheirMemory() throws IOException {
    a.failDisk();
    String longName = "x".repeat(16 << 10);
    int taken = 0;
    while (a.answers.isEmpty() && taken < 10_000) {
      a.ask(new AdminAction("ines", "accept-loss", longName + taken++, ""), DONE);
    }

    assertThat(a.answers).singleElement().isInstanceOf(Answer.Refused.class);
    assertThat(taken).isBetween(500, 1_024);
    network.runMillis(1_100);
    assertThat(a.started.size()).isEqualTo(taken - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "resize"})
  void anActionOnFullDisksIsRecordedThoughEveryServerRestarts(String action) throws IOException {
    for (Server server : cluster.servers.values()) {
      Files.delete(server.folder);
    }
    a.ask(new AdminAction("ines", action, "north", ""), DONE);
    network.runUntil(() -> !a.started.isEmpty(), 1_100);

    network.blocked = datagram -> true;
    for (String name : List.of("a", "b", "c")) {
      cluster.start(name, Files.createDirectory(cluster.servers.get(name).folder));
    }
    network.runMillis(2_000);

    assertThat(cluster.holdersOf("north")).contains("a").hasSizeGreaterThan(1);
    assertThat(filesOf(a)).singleElement(PATH).content().contains("north");
  }

  @Test
  void aFailedSyncOfAJournalOrOfTheReserveStopsTheServer() throws IOException {
    Files.delete(b.folder);
    a.syncError = "Input/output error";
    b.syncError = "Input/output error";

    a.delete("north", DONE);
    b.delete("south", DONE);
    network.runMillis(1_100);

    assertThat(a.stops).singleElement().asString().contains(".audit", "Input/output error");
    assertThat(b.stops).singleElement().asString().contains(".reserve", "Input/output error");
    assertThat(c.stops).isEmpty();
  }

  @Test
  void aFullDiskStopsNoServerEvenIfOnlyTheSyncReportsIt() throws IOException {
    a.syncError = "No space left on device";
    b.failDisk();

    a.delete("north", DONE);
    network.runMillis(2_100);

    assertThat(a.started).containsExactly("north");
    assertThat(cluster.holdersOf("north")).contains("a");
    assertThat(cluster.servers.values()).allMatch(server -> server.stops.isEmpty());
  }

  @Test
  void noActionStartsIfNoDiskTakesItsEntry() throws IOException {
    for (Server server : cluster.servers.values()) {
      server.failDisk();
    }
    for (String action : List.of("create", "delete", "remove", "vouch", "accept-loss")) {
      a.ask(new AdminAction("ines", action, action, ""), DONE);
    }

    network.runMillis(11_100);

    assertThat(a.started).isEmpty();
    assertThat(a.answers).filteredOn(Answer.Refused.class::isInstance).hasSize(5);
  }

  @Test
  void otherActionsLeaveRoomInTheReserveForDeletions() throws IOException {
    for (Server server : cluster.servers.values()) {
      Files.delete(server.folder);
    }
    var create = new AdminAction("ines", "create", "west", "x".repeat(4_000));
    for (int i = 0; i < 300; i++) {
      a.ask(create, DONE);
      network.runMillis(20);
    }
    assertThat(a.answers).last().isInstanceOf(Answer.Refused.class);

    a.delete("north", DONE);
    network.runUntil(() -> a.started.contains("north"), 2_500);

    Files.createDirectory(a.folder);
    Files.createDirectory(b.folder);
    network.runMillis(2_000);
    a.ask(new AdminAction("ines", "create", "east", ""), DONE);
    network.runUntil(() -> a.started.contains("east"), 2_500);
    assertThat(a.requestedTargets()).contains("north", "east");
  }

  @Test
  void aRetryThatFindsNothingToDoIsNotTheOutcomeOfAnAttemptThatTimedOut() {
    a.delete("north", new Answer.Unknown("late"));
    network.runMillis(1_000);
    a.delete("north", NO_BOARD);
    network.runMillis(1_000);

    assertThat(a.entries())
        .extracting(entry -> entry.id().substring(17) + " " + entry.status())
        .containsExactly("1 requested", "2 requested", "2 no_such_board");
  }

  @Test
  void norIsItTheOutcomeOfAnAttemptThatIsStillUnderWay() {
    a.delete("north", NO_BOARD);
    a.delete("north", new Answer.Unknown("late"));
    network.runMillis(1_000);

    assertThat(a.entries()).extracting(AuditEntry::status).containsExactly("requested");
  }

  @Test
  void aNarrowTokensRequestsThatChangeNothingAreRationed() throws IOException {
    String details = "x".repeat(4_000);
    for (int i = 0; i < 1_500; i++) {
      a.ask(new AdminAction("maker", "create", "b" + i, details).rationed(), NO_BOARD);
      a.ask(new AdminAction("other", "create", "c" + i, details).rationed(), DONE);
      network.runMillis(i % 100 == 0 ? 500 : 0);
    }
    network.runMillis(3_000);

    assertThat(a.started).filteredOn(it -> it.startsWith("b")).hasSizeBetween(400, 520);
    assertThat(a.started).filteredOn(it -> it.startsWith("c")).hasSize(1_500);
    network.runMillis(60_000);
    a.ask(new AdminAction("maker", "create", "later", "").rationed(), DONE);
    network.runUntil(() -> a.started.contains("later"), 1_000);
  }

  @Test
  void soAreItsChangesOfOneBoardAgainAndAgain() {
    String details = "x".repeat(4_000);
    for (int i = 0; i < 1_500; i++) {
      a.ask(new AdminAction("writer", "label", "mine", details + i).rationed(), DONE);
      a.ask(new AdminAction("job", "label", "b" + i, "set={port=rtm}").rationed(), DONE);
      network.runMillis(i % 100 == 0 ? 500 : 0);
    }
    network.runMillis(3_000);

    assertThat(a.started).filteredOn("mine"::equals).hasSizeBetween(400, 520);
    assertThat(a.started).filteredOn(it -> it.startsWith("b")).hasSize(1_500);
  }

  @Test
  void aRestoresChangeOfARetentionIsAnActionButItsQuestionIsNot() {
    assertThat(AdminAction.of("root", new BackupRequest.Retain("north", 1)))
        .contains(new AdminAction("root", "retain", "north", "days=1"));
    assertThat(AdminAction.of("root", new BackupRequest.Retain("north", 0))).isEmpty();
  }

  @Test
  void theLongestChangeOfLabelsIsRecordedWhole() {
    IntFunction<String> name = number -> "%064d".formatted(number);
    Map<String, String> set =
        IntStream.range(0, 16).mapToObj(name).collect(toMap(it -> it, it -> "v".repeat(255)));
    List<String> removed = IntStream.range(16, 80).mapToObj(name).toList();

    assertThat(AdminAction.of("ines", new CatalogRequest.Relabel("north", set, removed)))
        .hasValueSatisfying(action -> assertThat(action.details()).contains(removed));
  }

  @Test
  void aRestartDoesNotRenewARation() {
    String details = "x".repeat(4_000);
    for (int i = 0; i < 600; i++) {
      a.ask(new AdminAction("maker", "create", "b" + i, details).rationed(), NO_BOARD);
      network.runMillis(i % 100 == 0 ? 500 : 0);
    }
    network.runMillis(3_000);
    assertThat(a.started).hasSizeBetween(400, 520);

    network.kill(a.process);
    a = cluster.start("a", a.folder);
    network.runMillis(3_000);
    for (int i = 0; i < 100; i++) {
      a.ask(new AdminAction("maker", "create", "c" + i, details).rationed(), NO_BOARD);
    }
    network.runMillis(3_000);

    BrokenPromise.require(
        a.started.size() < 10, "a narrow token's records are rationed", a.started.size() + " more");
  }

  @Test
  void allOfABackupsRequestsInAMinuteShareOneRecord() {
    for (int minute = 0; minute < 2; minute++) {
      for (BackupRequest request :
          List.of(
              new BackupRequest.Copy("north"),
              new BackupRequest.ListBoards("!"),
              new BackupRequest.ListBoards(""),
              new BackupRequest.ListBoards(""))) {
        AdminAction.of("nightly", request).ifPresent(action -> a.ask(action, DONE));
        network.runMillis(1_000);
        assertThat(a.entries()).hasSize(2 * minute + 2);
      }
      network.runMillis(60_000);
    }
  }

  @Test
  void aShortLogIsOnePageWhicheverServersWroteIt() {
    a.delete("north", DONE);
    b.delete("south", DONE);
    network.runMillis(2_000);
    var pages = new ArrayList<AuditLog.Page>();

    c.log.read(AuditLog.Cursor.START, pages::add);
    network.runUntil(() -> !pages.isEmpty(), 100);

    assertThat(pages.get(0).entries()).hasSize(4);
    assertThat(pages.get(0).next()).isNull();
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

  @Test
  void aDiskThatIsLostBeforeAnyPeerAnswersTakesOnlyTheRecordOfItsRescue() {
    a.delete("east", DONE);
    network.runUntil(() -> !a.started.isEmpty(), 2_000);
    network.blocked = datagram -> true;
    a.ask(new AdminAction("ines", "accept-loss", "north", ""), DONE);
    a.ask(new AdminAction("ines", "resize", "west", ""), DONE);
    network.runMillis(5_000);
    assertThat(a.started).containsExactly("east", "north");

    Server wiped = cluster.startEmpty("a");
    network.blocked = datagram -> false;
    network.runMillis(10_000);
    wiped.delete("south", DONE);
    network.runMillis(2_000);

    assertThat(cluster.holdersOf("north")).isEmpty();
    assertThat(cluster.holdersOf("east")).containsExactly("a", "b", "c");
    assertThat(cluster.holdersOf("south")).containsExactly("a", "b", "c");
  }

  @Test
  void recordsThatAreEmptiedOnEveryServerAreReportedAndLaterOnesAreKept() throws IOException {
    recordTwoDeletions();
    assertThat(cluster.holdersOf("north")).containsExactly("a", "b", "c");

    for (Server server : List.of(a, b, c)) {
      Files.write(filesOf(server).get(0), new byte[0]);
    }
    b.delete("east", DONE);
    network.runMillis(60_000);

    assertThat(cluster.holdersOf("north")).isEmpty();
    assertThat(cluster.holdersOf("east")).containsExactly("a", "b", "c");
    var pages = new ArrayList<AuditLog.Page>();
    c.log.read(AuditLog.Cursor.START, pages::add);
    network.runMillis(100);
    assertThat(pages.get(0).spans()).anyMatch(span -> !span.isSound());
  }

  @Test
  void aServerIsNotClearedWhileOnlyItHasAJournalThatItCannotRead() {
    b.delete("north", DONE);
    network.runMillis(2_000);
    assertThat(a.log.copies().arePassedOn()).isTrue();

    a.failReadsOf(b);
    cluster.startEmpty("b");
    cluster.startEmpty("c");
    network.runMillis(60_000);

    assertThat(a.log.copies().arePassedOn()).isFalse();
  }

  @Test
  void butItIsOnceOthersHaveSuppliedThatJournal() {
    b.delete("north", DONE);
    network.runMillis(2_000);

    a.failReadsOf(b);
    cluster.startEmpty("b");
    network.runMillis(5_000);

    assertThat(a.log.copies().arePassedOn()).isTrue();
  }

  @Test
  void norIsOneThatHasNotReadAJournalSinceItsStart() throws IOException {
    Path journal = Files.createDirectory(a.folder.resolve("0123456789abcdef.audit"));
    Server restarted = cluster.start("a", a.folder);
    network.runMillis(5_000);

    assertThat(journal).exists();
    assertThat(restarted.log.copies().arePassedOn()).isFalse();
  }

  private static List<Path> filesOf(Server server) throws IOException {
    try (Stream<Path> files = Files.list(server.folder)) {
      return files.sorted().toList();
    }
  }
}
