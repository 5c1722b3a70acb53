package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.DedupWatermarks;
import tessera.api.RestoreImage;
import tessera.app.StateHash;
import tessera.board.machine.BoardMessage;
import tessera.group.api.Application;
import tessera.group.api.Group;

/** Tests that a board which is being restored is in its server's account of memory. */
class RestoreMemoryTest {
  private static final int HEAP = 40 << 20;
  private static final int STATE = HEAP / 9;
  private static final RestoreImage IMAGE =
      new RestoreImage(
          1,
          new StateHash(0, STATE),
          String.valueOf(STATE).getBytes(UTF_8),
          new DedupWatermarks(0, List.of(), List.of()));
  private static final int BOARD = RestoreUpload.heapBytesOf(IMAGE, new BallastApp());
  private static final BackupRequest.Import LOAD =
      new BackupRequest.Load("north", 1, 0, IMAGE.toBytes(), BOARD);
  private static final BackupRequest.Import OPEN = new BackupRequest.Open("north", 1);

  private final ScriptedReplica server = ScriptedReplica.ofBallast(HEAP);
  private final long bytesAtFirst = server.metric("board_state_bytes");

  @Test
  void piecesThatAnnounceNothingCountByTheirLength() {
    ScriptedReplica north = entered();
    var answers = new ArrayList<Answer>();

    for (int offset = 0; offset < HEAP; offset += 1 << 20) {
      answers.add(ask(north, new BackupRequest.Load("north", 1, offset, new byte[1 << 20])));
    }

    assertThat(counted()).isEqualTo(HEAP / 2 - (1 << 20));
    assertDoesNotFit(answers.get(19));
  }

  @Test
  void loadsInFlightReserveTheirBoardsAndThoseThatWereLoadedOpen() {
    List<ScriptedReplica> boards = Stream.generate(this::entered).limit(32).toList();
    var refusals = new ArrayList<Answer>();

    boards.forEach(it -> it.board.archive(LOAD, refusals::add));
    assertThat(refusals).hasSize(28).allSatisfy(RestoreMemoryTest::assertDoesNotFit);
    boards.forEach(ScriptedReplica::deliverAll);
    assertThat(counted()).isEqualTo(4L * BOARD);

    for (ScriptedReplica loaded : boards.subList(0, 4)) {
      assertThat(ask(loaded, OPEN)).isEqualTo(new Answer.Created(true));
    }
    assertThat(counted()).isEqualTo(4L * BOARD);
  }

  @Test
  void aBoardReservesTheRoomOfItsRecentClientsToo() {
    var clients =
        IntStream.range(0, 10_000).mapToObj(i -> new DedupWatermarks.Client("1:s" + i, 1, 1));
    var judged = new DedupWatermarks(0, clients.toList(), List.of());
    var image = new RestoreImage(1, new StateHash(0, 1), "1".getBytes(UTF_8), judged);
    int heap = RestoreUpload.heapBytesOf(image, new BallastApp());
    var load = new BackupRequest.Load("north", 1, 0, image.toBytes(), heap);

    List<ScriptedReplica> loaded =
        Stream.generate(this::entered)
            .limit(8)
            .filter(north -> ask(north, load) instanceof Answer.Reached)
            .toList();
    loaded.forEach(north -> assertThat(ask(north, OPEN)).isEqualTo(new Answer.Created(true)));

    assertThat(counted() + server.metric("outcome_bytes")).isBetween(1L, HEAP / 2L);
  }

  @Test
  void aLoadThatIsAbandonedOrDeletedGivesItsRoomBack() {
    for (int i = 0; i < 10; i++) {
      ScriptedReplica north = entered();
      north.board.archive(LOAD, unused -> {});
      north.become(Group.Status.STALLED);
    }
    ScriptedReplica north = entered();
    assertThat(ask(north, LOAD)).isInstanceOf(Answer.Reached.class);

    server.boards.close(north.id());

    assertThat(counted()).isZero();
  }

  @Test
  void aReplicaWaitsBeforeWhatOtherMembersHaveAccepted() {
    for (int i = 0; i < 32; i++) {
      deliverWhileThereIsRoom(entered(), LOAD, OPEN);
    }

    assertThat(counted()).isEqualTo(5L * BOARD);
  }

  @Test
  void aReplicaMeasuresABoardOfAnOlderLogBeforeItOpensIt() {
    for (int i = 0; i < 32; i++) {
      deliverWhileThereIsRoom(
          entered(), new BackupRequest.Load("north", 1, 0, IMAGE.toBytes()), OPEN);
    }

    assertThat(counted()).isBetween(5L * BOARD, HEAP / 5 * 3L);
  }

  @Test
  void aSnapshotCarriesThePiecesAndTheReservation() {
    byte[] image = IMAGE.toBytes();
    ScriptedReplica north = entered();
    ask(north, new BackupRequest.Load("north", 1, 0, Arrays.copyOf(image, 2), BOARD));
    ask(north, new BackupRequest.Load("north", 1, 2, Arrays.copyOfRange(image, 2, 5), BOARD));
    ScriptedReplica peer = server.neighbour();
    assertThat(peer.board.memoryForSnapshot(north.board.snapshot())).isGreaterThan(BOARD);

    peer.installSnapshotOf(north);

    assertThat(counted()).isEqualTo(2L * BOARD);
    byte[] rest = Arrays.copyOfRange(image, 5, image.length);
    ask(peer, new BackupRequest.Load("north", 1, 5, rest, BOARD));
    assertThat(ask(peer, OPEN)).isEqualTo(new Answer.Created(true));
  }

  @Test
  void boardsThatWereLoadedWithALargerHeapAreNotOpened() {
    List<ScriptedReplica> boards = Stream.generate(this::entered).limit(10).toList();
    byte[] load = new BoardMessage.Imported(LOAD).toBytes();
    boards.forEach(it -> it.deliver(load, Application.NO_TICKET));

    boards.forEach(it -> deliverWhileThereIsRoom(it, OPEN));

    assertThat(boards).noneMatch(it -> it.board.isCreated());
  }

  private long counted() {
    return server.metric("board_state_bytes") - bytesAtFirst;
  }

  private ScriptedReplica entered() {
    ScriptedReplica other = server.neighbour();
    other.board.create("north", "ballast", RestoreUpload.initFor(1).getBytes(UTF_8));
    other.deliverAll();
    return other;
  }

  private static Answer ask(ScriptedReplica replica, BackupRequest step) {
    var answers = new ArrayList<Answer>();
    replica.board.archive(step, answers::add);
    replica.deliverAll();
    return answers.get(0);
  }

  private static void deliverWhileThereIsRoom(
      ScriptedReplica replica, BackupRequest.Import... steps) {
    for (BackupRequest.Import step : steps) {
      byte[] message = new BoardMessage.Imported(step).toBytes();
      long needed = replica.board.memoryForMessage(message);
      if (needed > 0 && !replica.board.hasMemoryFor(needed)) {
        return;
      }
      replica.deliver(message, Application.NO_TICKET);
    }
  }

  private static void assertDoesNotFit(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.message()).contains("heap"));
  }
}
