package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.base.CopyRoom;

final class SingleLaneCopyRoomTest {
  @Test
  void allUsersShareOneRoom() {
    var heap = new ServerHeap(256 << 20);
    heap.copyRoom().claim(new CopyRoom.Purpose("snapshots", 0)).hold(100 << 20);

    assertThat(heap.copyRoom().claim(new CopyRoom.Purpose("cuts", 0)).tryHold(100 << 20)).isFalse();
  }
}
