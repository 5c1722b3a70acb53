package tessera.kept;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Request;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCursor;

final class CopyReplayRoomTest {
  private static final int VALUES = 100_000;

  /** A short string in an array of a JSON board takes more heap than this. */
  private static final long BYTES_PER_VALUE = 200;

  @Test
  void roomForACheckpointOfManySmallValuesIsClaimedBeforeItIsDecoded() {
    byte[] piece = "\"abc\",".repeat(VALUES).getBytes(UTF_8);
    var copy = SetAsideCopy.inPlace(new GroupId(1), "north", piece.length);
    var replay = new CopyReplay("north", copy, List.of(), seq -> seq);

    replay.advance(
        new SetAsideCursor.Piece(piece, true),
        new Request.Read("north", OptionalLong.empty()),
        Long.MAX_VALUE);

    assertThat(replay.heapBytes()).isGreaterThan(VALUES * BYTES_PER_VALUE);
  }
}
