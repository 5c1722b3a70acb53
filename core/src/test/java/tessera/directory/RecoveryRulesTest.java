package tessera.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.app.Rejection;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.testing.BrokenPromise;

class RecoveryRulesTest {
  private static final List<ServerId> SERVERS =
      Stream.of("a", "b", "c").map(ServerId::new).toList();
  private static final BoardSettings SETTINGS = new BoardSettings("json", 3, "", List.of(), "00");
  private static final GroupId FORGOTTEN = new GroupId(9);

  private final Directory directory = new Directory();

  @BeforeEach
  void foundCluster() {
    apply(new DirectoryChange.FoundCluster(7, new Roster(SERVERS)));
    for (ServerId id : SERVERS) {
      apply(
          new DirectoryChange.Register(
              new ServerEntry(new Member(id, 1), new Address("h", 1), ""), 0));
    }
  }

  @Test
  void aDirectoryThatHasLostNothingIsWrittenAsBeforeThereWereEras() {
    assertThat(new String(directory.toJson(), UTF_8))
        .startsWith("{\"header\":{\"cluster\":7,\"nextGroup\":1},");
  }

  @Test
  void onlyAGroupThatWasGivenUpBeforeTheLossIsAnOrphan() {
    GroupId givenUp = begin("north");
    apply(new DirectoryChange.Refound("north", givenUp, List.of()));
    apply(new DirectoryChange.MarkFounded("north", groupOf("north")));

    loseEdits(1);
    loseEdits(3);

    Directory copy = Directory.fromJson(directory.toJson());
    assertThat(copy.hash()).isEqualTo(directory.hash());
    assertThat(copy.isOrphan(givenUp)).isTrue();
    assertThat(copy.isOrphan(FORGOTTEN)).isFalse();
    assertThat(copy.isOrphan(new GroupId(copy.nextGroup() - 1))).isFalse();
  }

  @Test
  void aFoundingUnderWayIsDroppedButNotGivenUp() {
    GroupId group = begin("north");

    loseEdits(1);

    assertThat(directory.board("north")).isNull();
    assertThat(directory.isOrphan(group)).isFalse();
  }

  @Test
  void aDeletionWinsOverAnOfferInEitherOrder() {
    loseEdits(1);

    assertThat(apply(offer("north"))).isEmpty();
    apply(
        new DirectoryChange.Adopt(
            List.of(), List.of(), List.of(new DeletedBoard("north", FORGOTTEN))));

    assertThat(apply(offer("north"))).isEqualTo("STALE");
    assertThat(directory.board("north")).isNull();
    assertThat(directory.wasDeleted(FORGOTTEN)).isTrue();
  }

  @Test
  void anAncestorsDeletionSparesABoardThatThisDirectoryHasRecovered() {
    loseEdits(1);
    apply(new DirectoryChange.RecordId(ClusterId.of(7).descendant(1, 8)));
    apply(offer("north"));
    var issue = new DirectoryChange.IssueEras.Issue(FORGOTTEN, 0, 0, SERVERS, List.of(), 1, 0);
    assertThat(apply(new DirectoryChange.IssueEras(List.of(issue)))).isEmpty();

    apply(
        new DirectoryChange.Adopt(
            List.of(), List.of(), List.of(new DeletedBoard("north", FORGOTTEN))));

    assertThat(groupOf("north")).isEqualTo(FORGOTTEN);
  }

  @Test
  void anOfferThatWasMeantForARivalIsPutOff() {
    ClusterId own = ClusterId.of(7).descendant(1, 8);
    loseEdits(1);
    apply(new DirectoryChange.RecordId(own));

    assertThat(apply(new DirectoryChange.Within(own.id() + 1, offer("north")))).isEqualTo("BUSY");
    assertThat(directory.board("north")).isNull();
    assertThat(apply(new DirectoryChange.Within(own.id(), offer("north")))).isEmpty();
    assertThat(groupOf("north")).isEqualTo(FORGOTTEN);
  }

  @Test
  void onlyTheFirstIdOfItsOwnEraIsRecorded() {
    ClusterId first = ClusterId.of(7).descendant(1, 8);
    loseEdits(2);
    assertThat(apply(new DirectoryChange.RecordId(first))).isEqualTo("STALE");
    assertThat(directory.awaitsId()).isTrue();

    assertThat(apply(new DirectoryChange.RecordId(first.descendant(2, 9)))).isEmpty();

    assertThat(apply(new DirectoryChange.RecordId(first.descendant(2, 10)))).isEqualTo("STALE");
    assertThat(Directory.fromJson(directory.toJson()).clusterId())
        .isEqualTo(first.descendant(2, 9));
  }

  @Test
  void aForgottenDeletionSparesTheBoardThatHasTheNameNow() {
    loseEdits(1);
    GroupId group = begin("north");

    apply(
        new DirectoryChange.Adopt(
            List.of(), List.of(), List.of(new DeletedBoard("north", FORGOTTEN))));

    assertThat(groupOf("north")).isEqualTo(group);
    assertThat(directory.deletedBoards().contains("north")).isFalse();
  }

  @Test
  void aDisplacedBoardGetsANameThatIsFreeAndNotTooLong() {
    String name = "n".repeat(64);
    loseEdits(1);
    begin(name);
    begin(BoardEntry.displacedName(name, FORGOTTEN));

    apply(offer(name));

    BoardEntry displaced = requireNonNull(directory.boardOf(FORGOTTEN));
    assertThat(displaced.isDisplaced()).isTrue();
    assertThat(displaced.name()).hasSize(64);
    assertThat(directory.boards()).hasSize(4).filteredOn(BoardEntry::isDisplaced).hasSize(1);
  }

  @Test
  void noBoardIsMadeOnceTheErasAreUsedUp() {
    loseEdits(Era.EXHAUSTED + 1);

    assertThat(apply(new DirectoryChange.CreateBoard("north", SETTINGS, "{}", List.of())))
        .isEqualTo("FULL");
  }

  @Test
  @ExpectedToFail(
      value = "only its name marks a board as displaced",
      withExceptions = BrokenPromise.class)
  void aBoardThatAnEarlierReleaseFoundedUnderARecoveredNameIsNotDisplaced() {
    String name = "recovered-" + FORGOTTEN.number() + ".north";

    var board =
        new BoardEntry(name, SETTINGS, FORGOTTEN, new Roster(SERVERS), 3, List.of(), null, false);

    BrokenPromise.require(!board.isDisplaced(), "an upgraded board takes edits", name);
  }

  @Test
  void aListThatWasMadeBeforeARemovalDoesNotUndoIt() {
    assertThat(apply(new DirectoryChange.RecordFormat(Formats.EXCUSED_STRANGERS))).isEmpty();
    directory.enterEraOf(new Roster(1L << 20, SERVERS, false), 0);
    List<ServerId> awaited = List.of(Directory.UNLISTED);
    apply(new DirectoryChange.AwaitStrangers(1, awaited));
    var removal =
        new DirectoryChange.Assign(Directory.UNLISTED, FleetPosition.Duty.REMOVED, List.of());
    assertThat(apply(removal)).isEmpty();

    apply(new DirectoryChange.AwaitServers(1, awaited));

    assertThat(directory.awaitedServers()).isEmpty();
  }

  @Test
  void noListOrEndThatWasMadeWithoutAStrangerDropsIt() {
    apply(new DirectoryChange.RecordFormat(Formats.KEPT_STRANGERS));
    directory.enterEraOf(new Roster(1L << 20, SERVERS, false), 0);
    List<ServerId> strangers = List.of(Directory.UNLISTED, new ServerId("s9"));
    assertThat(apply(new DirectoryChange.EndRecovery(1))).isEqualTo("STALE");

    apply(new DirectoryChange.RecordId(directory.clusterId().descendant(1, 9), strangers));

    assertThat(apply(new DirectoryChange.AwaitServers(1, SERVERS))).isEqualTo("STALE");
    assertThat(apply(new DirectoryChange.EndRecovery(1))).isEqualTo("STALE");
    directory.enterEraOf(new Roster(2L << 20, SERVERS, false), 0);
    assertThat(directory.awaitedServers()).isEqualTo(strangers);
  }

  private void loseEdits(int era) {
    assertThat(directory.enterEraOf(new Roster((long) era << 20, SERVERS, false), 0)).isTrue();
    assertThat(apply(new DirectoryChange.EndRecovery(era))).isEmpty();
  }

  private static DirectoryChange offer(String name) {
    var board =
        new BoardEntry(name, SETTINGS, FORGOTTEN, new Roster(SERVERS), 3, List.of(), null, false);
    return new DirectoryChange.Adopt(List.of(), List.of(board), List.of());
  }

  private GroupId begin(String name) {
    assertThat(apply(new DirectoryChange.CreateBoard(name, SETTINGS, "{}", List.of()))).isEmpty();
    return groupOf(name);
  }

  private GroupId groupOf(String name) {
    return requireNonNull(directory.board(name)).group();
  }

  private String apply(DirectoryChange change) {
    return directory.apply(change.toJson(), 0).map(Rejection::reason).orElse("");
  }
}
