package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests checkpoints that are written over many turns. */
final class CheckpointInPiecesTest {
  private static final LogSettings SETTINGS = LogSettings.small();

  private final LogFixture rig = new LogFixture(1, SETTINGS);

  @BeforeEach
  void writeTheOldCheckpoint() {
    rig.group(1).checkpoint(1, bytes("old"), List.of(bytes("second")));
  }

  @Test
  void piecesHaveNoEffectUntilTheCheckpointIsComplete() {
    writePiece(0, "one ");
    rig.group(1).append(3, bytes("third"));
    writePiece(1, "two ");

    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[old]", "second", "third");
    assertThat(rig.group(1).wasDamaged()).isFalse();
  }

  @Test
  void theFirstPieceDiscardsThoseOfAnAbandonedCheckpoint() {
    writePiece(0, "stale ");
    writePiece(1, "stale ");
    writePiece(0, "one ");
    rig.group(1).append(3, bytes("third"));
    complete("two", "third");

    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[one two]", "third");
  }

  @Test
  void aDamagedPieceIsNotReplacedByOneOfAnAbandonedCheckpoint() {
    writePiece(0, "stale ");
    writePiece(0, "first piece ");
    writePiece(1, "two ");
    complete("three");
    rig.settle();
    rig.corrupt("first piece");

    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[old]", "second");
    assertThat(rig.group(1).wasDamaged()).isTrue();
  }

  @Test
  void theSegmentOfTheFirstPieceIsKept() {
    writePiece(0, "one ");
    fillSegments(2);
    rig.group(2).putState(bytes("a later base"));
    complete("two");

    fillSegments(20);
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[one two]");
    assertThat(rig.group(1).wasDamaged()).isFalse();
  }

  @Test
  void theLogReclaimsThePiecesAfterALaterCheckpoint() {
    writePiece(0, "one ");
    fillSegments(2);
    complete("two");
    rig.group(1).checkpoint(2, bytes("newest"), List.of());

    while (rig.metric("log_segments_reclaimed_total") == 0) {
      fillSegments(1);
    }
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[newest]");
    assertThat(rig.group(1).wasDamaged()).isFalse();
  }

  private void writePiece(int number, String piece) {
    rig.group(1).writePiece(number, bytes(piece));
    rig.sync();
  }

  private void complete(String lastPiece, String... recordsAfter) {
    List<byte[]> records = List.of(recordsAfter).stream().map(LogFixture::bytes).toList();
    rig.group(1).completeCheckpoint(2, bytes(lastPiece), records);
    rig.sync();
  }

  private void fillSegments(int count) {
    for (int i = 0; i < 4 * count; i++) {
      rig.history(1).append(rig.history(1).lastIndex() + 1, new byte[SETTINGS.segmentBytes() / 4]);
      rig.sync();
    }
  }
}
