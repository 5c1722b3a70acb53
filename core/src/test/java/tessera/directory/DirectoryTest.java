package tessera.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Event;
import tessera.api.OwedCommit;
import tessera.api.Request;
import tessera.app.Rejection;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

class DirectoryTest {
  private final Directory directory = new Directory();
  private final DirectoryMirror mirror = new DirectoryMirror(64);
  private long seq;

  @Test
  void theClusterIsFoundedOnce() {
    assertThat(apply(new DirectoryChange.Register(server(1, 11), 0))).isEqualTo("UNFOUNDED");
    startFleet(3);

    assertThat(apply(new DirectoryChange.FoundCluster(99, new Roster(ids(1))))).isEqualTo("STALE");
    assertThat(directory.cluster()).isEqualTo(7);
  }

  @Test
  void aDeadIncarnationsLateRegistrationIsRejected() {
    startFleet(3);
    apply(new DirectoryChange.Register(server(1, 13), 1));

    assertThat(apply(new DirectoryChange.Register(server(1, 12), 1))).isEqualTo("STALE");
    assertThat(requireNonNull(directory.position(new ServerId("s1"))).server())
        .isEqualTo(server(1, 13));
  }

  @Test
  void aBoardIsMadeOnceAndRemembersItsInitAfterDroppingIt() {
    startFleet(3);
    apply(create("north", 3, "{\"a\":1}"));
    apply(new DirectoryChange.MarkFounded("north", board("north").group()));

    assertThat(new String(directory.toJson(), UTF_8)).doesNotContain("initJson");
    assertThat(apply(create("north", 3, "{\"a\":1}"))).isEqualTo("STALE");
    assertThat(apply(create("north", 3, "{\"a\":2}"))).isEqualTo("CONFLICT");
  }

  @Test
  void aDeletionOfDiskFormat7LeavesTheNameOfAnUnfoundedBoardFree() {
    startFleet(3);
    apply(create("north", 3, "{}"));
    String logged = new String(new DirectoryChange.Delete("north", List.of()).toJson(), UTF_8);

    apply(
        DirectoryChange.fromJson(logged.replace(",\"retiresUnfounded\":true", "").getBytes(UTF_8)));

    assertThat(directory.apply(create("north", 3, "{}"))).isEmpty();
  }

  @Test
  void theNameOfADeletedBoardIsNeverForgotten() {
    startFleet(3);
    for (int i = 0; i < 70_000; i++) {
      directory.apply(create("b" + i, 3, "{}"));
      GroupId group = board("b" + i).group();
      directory.apply(new DirectoryChange.MarkFounded("b" + i, group));
      directory.apply(new DirectoryChange.Delete("b" + i, List.of()));
      directory.apply(new DirectoryChange.Forget(group));
    }

    assertThat(Directory.fromJson(directory.toJson()).apply(create("b0", 3, "{}")))
        .map(Rejection::reason)
        .hasValue("RETIRED");
  }

  @Test
  void aBoardIsNotAbandonedWhileAServerOfItMayHaveACopy() {
    startFleet(3);
    apply(create("north", 3, "{}"));
    GroupId group = board("north").group();
    apply(new DirectoryChange.MarkFounded("north", group));

    assertThat(apply(new DirectoryChange.Abandon(group, ids(1, 2, 4)))).isEqualTo("CONFLICT");
    apply(new DirectoryChange.Abandon(group, ids(1, 2, 3)));
    assertThat(apply(create("north", 3, "{}"))).isEqualTo("RETIRED");
  }

  @Test
  void aGroupIsMarkedFoundedOrGivenUpButNeverBoth() {
    startFleet(3);
    apply(create("north", 3, "{}"));
    GroupId first = board("north").group();

    apply(new DirectoryChange.Refound("north", first, List.of()));
    GroupId second = board("north").group();
    assertThat(apply(new DirectoryChange.MarkFounded("north", first))).isEqualTo("STALE");
    assertThat(apply(new DirectoryChange.MarkFounded("north", second))).isEqualTo("applied");
    assertThat(apply(new DirectoryChange.Refound("north", second, List.of()))).isEqualTo("STALE");

    assertThat(directory.isOrphan(first)).isTrue();
    assertThat(directory.isOrphan(second)).isFalse();
    assertThat(directory.isOrphan(new GroupId(second.number() + 1))).isFalse();
    assertThat(directory.isOrphan(DirectoryApp.GROUP)).isFalse();
  }

  @Test
  void aBoardNeedsItsServers() {
    startFleet(3);
    var pinned = new BoardSettings("app", 3, "", ids(1, 2, 8), "");

    assertThat(apply(create("north", 5, "{}"))).isEqualTo("UNPLACEABLE");
    assertThat(apply(new DirectoryChange.CreateBoard("north", pinned, "{}", List.of())))
        .isEqualTo("UNPLACEABLE");
  }

  @Test
  void aServerThatIsDownIsPlacedOnlyIfNeededAndNeverFounds() {
    startFleet(4);
    apply(new DirectoryChange.CreateBoard("three", settings(3, "{}"), "{}", ids(1)));
    apply(new DirectoryChange.CreateBoard("four", settings(4, "{}"), "{}", ids(1)));

    assertThat(board("three").roster().servers()).containsExactlyInAnyOrderElementsOf(ids(2, 3, 4));
    assertThat(board("four").roster().server(3)).isEqualTo(new ServerId("s1"));
    assertThat(requireNonNull(board("four").founding()).founders())
        .map(Member::server)
        .containsExactlyInAnyOrderElementsOf(ids(2, 3, 4));
  }

  @Test
  void replicasAndTokensSpreadEvenlyAndRostersSpanZones() {
    startFleet(9);
    for (int i = 0; i < 900; i++) {
      apply(create("b" + i, List.of(3, 3, 5, 3, 5, 7).get(i % 6), "{}"));
    }

    var rosters =
        directory.boards().stream()
            .filter(board -> !board.isDirectory())
            .map(board -> board.roster().servers())
            .toList();
    assertThat(
            rosters.stream()
                .flatMap(List::stream)
                .collect(groupingBy(id -> id, counting()))
                .values())
        .hasSize(9)
        .allSatisfy(replicas -> assertThat(replicas).isBetween(430L, 436L));
    assertThat(rosters.stream().collect(groupingBy(roster -> roster.get(0), counting())).values())
        .hasSize(9)
        .allSatisfy(tokens -> assertThat(tokens).isBetween(98L, 102L));
    assertThat(rosters)
        .allSatisfy(
            roster ->
                assertThat(
                        roster.stream()
                            .map(id -> requireNonNull(directory.position(id)).server().zone())
                            .distinct())
                    .hasSize(3));
  }

  @Test
  void aRestoredCopyGoesOnExactlyAsTheOriginal() {
    startFleet(5);
    for (int i = 0; i < 20; i++) {
      apply(create("b" + i, 3, "{\"name\":\"Ægir\"}"));
      apply(
          i % 3 == 0
              ? new DirectoryChange.Refound("b" + i, board("b" + i).group(), ids(2))
              : new DirectoryChange.MarkFounded("b" + i, board("b" + i).group()));
      // From here on the mirror is a restored copy, and it checks its hash at each edit.
      mirror.onEvent(
          new Event.Snapshot(
              DirectoryApp.NAME, seq, directory.hash(), 1, directory.toJson(), List.of()));
    }

    assertThat(mirror.directory().hash()).isEqualTo(directory.hash());
    assertThat(mirror.directory().boards()).containsExactlyElementsOf(directory.boards());
  }

  @Test
  void aMirrorAnnouncesOnlyWhatASnapshotChanged() {
    startFleet(3);
    apply(create("known", 3, "{}"));
    var announced = new ArrayList<String>();
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onBoardChanged(BoardEntry board) {
            announced.add(board.name());
          }
        });

    directory.apply(create("missed", 3, "{}"));
    mirror.onEvent(
        new Event.Snapshot(
            DirectoryApp.NAME, seq + 1, directory.hash(), 1, directory.toJson(), List.of()));

    assertThat(announced).containsExactly("missed");
  }

  /** The directory's checkpoints and snapshots are taken within one turn. */
  @Test
  void aSnapshotSerialisesNoBoard() {
    startFleet(3);
    int[] reads = {0};
    List<ServerId> pinned =
        new AbstractList<>() {
          @Override
          public ServerId get(int index) {
            reads[0]++;
            return ids(1, 2, 3).get(index);
          }

          @Override
          public int size() {
            return 3;
          }
        };
    var settings = new BoardSettings("app", 3, "", pinned, "");
    directory.apply(new DirectoryChange.CreateBoard("north", settings, "{}", List.of()));
    int readsBefore = reads[0];

    assertThat(new String(directory.toJson(), UTF_8)).contains("north");
    assertThat(reads[0]).isEqualTo(readsBefore).isPositive();
  }

  @Test
  void theTextIsThatOfTheMomentAtWhichItWasTakenInPiecesOfAnySize() {
    startFleet(3);
    for (String name : List.of("north", "south", "east", "west")) {
      apply(create(name, 3, "{\"é\":1}"));
      apply(new DirectoryChange.MarkFounded(name, board(name).group()));
    }
    delete("east");
    byte[] expected =
        DirectoryJson.write(
            new Directory.Document(
                directory.header(),
                List.copyOf(directory.positions()),
                List.copyOf(directory.boards()),
                directory.deletedBoards().all(),
                null,
                null,
                directory.revisions().count() == 0 ? null : directory.revisions()));
    List<DirectoryText> texts = Stream.generate(directory::toText).limit(20).toList();

    delete("west");
    apply(create("quay", 3, "{}"));

    for (int i = 0; i < texts.size(); i++) {
      var read = new ByteArrayOutputStream();
      while (texts.get(i).remaining() > 0) {
        read.writeBytes(texts.get(i).read(1 + i));
      }
      assertThat(read.toByteArray()).isEqualTo(expected);
    }
  }

  @Test
  void anExcerptWritesTheTextThatItWasMadeFrom() {
    startFleet(3);
    apply(create("north", 3, "{}"));
    var excerpt =
        new DirectoryExcerpt(
            directory.header(),
            directory.apps(),
            List.copyOf(directory.positions()),
            List.of(new DirectoryExcerpt.Orphan(new GroupId(9), true)),
            List.copyOf(directory.boards()));

    assertThat(new Directory(excerpt).toJson()).isEqualTo(DirectoryJson.write(excerpt));
  }

  @Test
  void allThatADeletedBoardMayOweFitsOneMessage() {
    var usual = new OwedCommit(Long.MIN_VALUE, 999_999, Map.of());
    var large =
        new OwedCommit(Long.MIN_VALUE, Long.MAX_VALUE, Map.of("e".repeat(64), Long.MAX_VALUE));

    for (OwedCommit owed : List.of(usual, large)) {
      List<OwedCommit> all =
          Collections.nCopies(OwedCommit.MAX_BYTES_PER_BOARD / owed.bytes(), owed);
      assertThat(new DirectoryChange.Forget(new GroupId(9), all).toJson())
          .hasSizeLessThan(500 << 10);
    }
    // No decider has more commits open than this.
    assertThat(8_192 * usual.bytes()).isLessThan(OwedCommit.MAX_BYTES_PER_BOARD);
  }

  private void delete(String name) {
    GroupId group = board(name).group();
    apply(new DirectoryChange.Delete(name, List.of()));
    apply(new DirectoryChange.Forget(group));
    assertThat(directory.wasDeleted(group)).isTrue();
  }

  private void startFleet(int servers) {
    apply(new DirectoryChange.FoundCluster(7, new Roster(ids(1, 2, 3))));
    for (int i = 1; i <= servers; i++) {
      apply(new DirectoryChange.Register(server(i, i), 0));
    }
  }

  private String apply(DirectoryChange change) {
    StateHash before = directory.hash();
    Optional<Rejection> rejection = directory.apply(change.toJson(), seq + 1);
    assertThat(directory.hash().equals(before)).isEqualTo(rejection.isPresent());
    if (rejection.isEmpty()) {
      mirror.onEvent(
          new Event.Edit(
              DirectoryApp.NAME,
              ++seq,
              directory.hash(),
              1,
              "s1",
              "c",
              seq,
              change.toJson(),
              List.of(),
              1_800_000_000_000L));
    }
    return rejection.map(Rejection::reason).orElse("applied");
  }

  private BoardEntry board(String name) {
    return requireNonNull(directory.board(name));
  }

  private static DirectoryChange create(String name, int replicas, String init) {
    return new DirectoryChange.CreateBoard(name, settings(replicas, init), init, List.of());
  }

  private static BoardSettings settings(int replicas, String init) {
    return BoardSettings.of(
        new Request.CreateBoard("any", "app", replicas, "", List.of(), init.getBytes(UTF_8)));
  }

  private static ServerEntry server(int number, long incarnation) {
    return new ServerEntry(
        new Member(new ServerId("s" + number), incarnation),
        new Address("h" + number, 7400),
        "z" + number % 3);
  }

  private static List<ServerId> ids(int... numbers) {
    return Arrays.stream(numbers).mapToObj(number -> new ServerId("s" + number)).toList();
  }
}
