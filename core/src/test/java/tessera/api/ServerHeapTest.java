package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.CopyRoom;

class ServerHeapTest {
  private static final long BYTES = 1L << 30;

  private final ServerHeap heap = new ServerHeap(BYTES, 4, new HashMap<>());

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 80, 100})
  void whatTheBoardsTakeAndAllOtherLimitsFitInTheHeap(int percentFull) {
    long taken = 0;
    for (HeapShare pool : new HeapShare[] {HeapShare.STATES, HeapShare.OUTCOMES}) {
      long bytes = heap.limitOf(pool) * percentFull / 100;
      heap.count(pool).add(bytes);
      taken += bytes;
    }

    while (heap.copyRoom().claim(new CopyRoom.Purpose("cuts", 0)).tryHold(1 << 20)) {
      taken += 1 << 20;
    }
    long others =
        Stream.of(HeapShare.values())
            .filter(share -> share != HeapShare.STATES && share != HeapShare.OUTCOMES)
            .mapToLong(heap::limitOf)
            .sum();

    assertThat(taken + others).isLessThanOrEqualTo(BYTES);
  }

  @Test
  void clientsHaveTheirWholeSharesBesideFewBoardsAndAQuarterAtWorst() {
    ServerHeap.Count states = heap.count(HeapShare.STATES);

    states.add(BYTES / 4);
    assertThat(heap.limitOf(HeapShare.UNSENT)).isEqualTo(BYTES / 4);
    states.add(BYTES);
    assertThat(heap.limitOf(HeapShare.UNSENT)).isEqualTo(BYTES / 16);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void allLanesShareOneRoomForCopiesAndOneOverdraft(int laneCount) {
    var shared = new ServerHeap(BYTES, laneCount, new HashMap<>());
    List<CopyRoom> lanes = Stream.generate(shared::copyRoom).limit(laneCount).toList();
    var purpose = new CopyRoom.Purpose("snapshots", 1);
    List<CopyRoom.Claim> claims =
        IntStream.range(0, 8).mapToObj(i -> lanes.get(i % laneCount).claim(purpose)).toList();

    assertThat(claims.stream().filter(claim -> claim.tryHold(BYTES / 4))).hasSize(2 + 1);

    claims.get(2).release();
    assertThat(claims.get(7).tryHold(BYTES / 4)).isTrue();
    assertThat(claims.get(6).tryHold(BYTES / 4)).isFalse();
  }

  @Test
  void copiesGetNoneOfWhatClientsAreUsing() {
    CopyRoom.Claim claim = heap.copyRoom().claim(new CopyRoom.Purpose("cuts", 0));
    heap.count(HeapShare.STATES).add(BYTES / 3);
    heap.countClients(() -> BYTES / 3);

    assertThat(claim.tryHold(BYTES / 4)).isFalse();
    heap.countClients(() -> 0);
    assertThat(claim.tryHold(BYTES / 4)).isTrue();
  }

  /** A server without boards takes 32 MiB, and a checkpoint twice its board's 16 MiB. */
  @ParameterizedTest
  @ValueSource(ints = {128, 160, 256, 4096})
  void boardsAtTheirCeilingLeaveRoomForTheProcessAndACheckpoint(long mebibytes) {
    var real = new ServerHeap(mebibytes << 20, ServerHeap.PROCESS_BYTES, 1, new HashMap<>());

    assertThat(real.bytes() - real.ceilingOfStates()).isGreaterThan(64 << 20);
    assertThat(real.ceilingOfStates()).isGreaterThan(real.limitOf(HeapShare.STATES));
  }

  @Test
  void aLaneSeesItsOwnPartExactlyAndAnothersWithinAStepAndNothingOnceThatIsGone() {
    ServerHeap.Count first = heap.count("key");
    ServerHeap.Count second = heap.count("key");

    for (int i = 1; i <= 1_000; i++) {
      first.add(1_000);
      assertThat(first.total()).isEqualTo(1_000L * i);
      assertThat(second.total()).isBetween(1_000L * i - (16 << 10), 1_000L * i);
    }
    first.add(-999_999);
    first.add(-1);

    assertThat(second.total()).isZero();
  }
}
