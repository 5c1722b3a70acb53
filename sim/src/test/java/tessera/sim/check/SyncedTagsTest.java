package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncedTagsTest {
  private static final Tag EDIT = new Tag(523);

  /** Seed 7050 was blamed for such a one. */
  @Test
  void aTagCountsWhereverTheLogSplitsIt() {
    String tag = EDIT.toString();
    for (int at = 1; at < tag.length(); at++) {
      assertThat(finds("note:" + tag.substring(0, at), "header" + tag.substring(at))).isTrue();
    }
  }

  @Test
  void itsPiecesCountOnlyAcrossOneSeam() {
    assertThat(finds("edit#000")).isFalse();
    assertThat(finds("edit#000", "524")).isFalse();
    assertThat(finds("edit#001", "523")).isFalse();
    assertThat(finds("edit#000 and more", "523")).isFalse();
    assertThat(finds("edit#000", "another", "523")).isFalse();
  }

  private static boolean finds(String... writes) {
    var synced = new SyncedTags();
    for (String write : writes) {
      synced.onSynced(write.getBytes(ISO_8859_1));
    }
    return synced.contains(EDIT);
  }
}
