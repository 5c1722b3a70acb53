package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class SyncedTagsTest {
  private static final Tag EDIT = new Tag(523);

  /** Seed 7050 was blamed for such a one. */
  @Test
  void aTagCountsWhereverTheLogSplitsIt() {
    String tag = EDIT.toString();
    for (int at = 1; at < tag.length(); at++) {
      assertThat(finds(split("other", "note:" + tag.substring(0, at)), batch(tag.substring(at))))
          .isTrue();
    }
  }

  @Test
  void itsPiecesCountOnlyAcrossOneSeam() {
    assertThat(finds(split("edit#000"))).isFalse();
    assertThat(finds(split("edit#000"), batch("524"))).isFalse();
    assertThat(finds(split("edit#001"), batch("523"))).isFalse();
    assertThat(finds(split("edit#000 and more"), batch("523"))).isFalse();
    assertThat(finds(split("edit#000"), batch("another"), batch("523"))).isFalse();
    assertThat(finds(split("edit#000"), new byte[1], batch("523"))).isFalse();
  }

  @Test
  void aStrayDigitDoesNotMakeItsNeighbourDurable() {
    assertThat(finds(split("edit#00052"), batch("4, berth 3"))).isFalse();
    assertThat(finds(split("edit#00052"), batch("4", "3"))).isFalse();
  }

  @Test
  void aFrameThatIsWholeIsJoinedToNothing() {
    assertThat(finds(batch("edit#000"), batch("523"))).isFalse();
  }

  @Test
  void aChangeThatACrashCutShortIsNotJoinedToTheNext() {
    byte[] next = batch("3");
    next[next.length - 1 - 24 + 15] = 0x10;

    assertThat(finds(split("edit#00052"), next)).isFalse();
  }

  private static boolean finds(byte[]... writes) {
    var synced = new SyncedTags();
    Arrays.stream(writes).forEach(synced::onSynced);
    return synced.contains(EDIT);
  }

  /** A batch whose last frame continues in the next. */
  private static byte[] split(String... payloads) {
    byte[] batch = batch(payloads);
    int lastFrame = batch.length - payloads[payloads.length - 1].length() - 24;
    batch[lastFrame + 15] = 0x40;
    return batch;
  }

  /** A header, a manifest that happens to look like the end of the tag, and the frames. */
  private static byte[] batch(String... payloads) {
    byte[] manifest = "523".getBytes(ISO_8859_1);
    var out = ByteBuffer.allocate(1024).putInt(48, manifest.length).position(64).put(manifest);
    for (String payload : payloads) {
      out.putInt(0).putInt(24 + payload.length()).put(new byte[16]);
      out.put(payload.getBytes(ISO_8859_1));
    }
    return Arrays.copyOf(out.array(), out.position());
  }
}
