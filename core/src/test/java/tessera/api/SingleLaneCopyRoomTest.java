package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.base.CopyRoom;

final class SingleLaneCopyRoomTest {
  @Test
  @ExpectedToFail(
      value = "with one lane, each user of the room sees only its own claims",
      withExceptions = AssertionError.class)
  void allUsersShareOneRoom() {
    var heap = new ServerHeap(256 << 20);
    heap.copyRoom().claim(new CopyRoom.Purpose("snapshots", 0)).hold(100 << 20);

    assertThat(heap.copyRoom().claim(new CopyRoom.Purpose("cuts", 0)).tryHold(100 << 20)).isFalse();
  }
}
