package tessera.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
  private static final long STREAM = 7;

  private final WriteBuffer buffer = new WriteBuffer();

  @Test
  void editsOfAWholePlanUseTheChunksOfTheLastFilling() {
    int[] sizes = {200, 40_000, 66_000, 20_000, 66_000, 200};
    Set<byte[]> chunks = fillAndReadBack(sizes);
    buffer.clear();

    assertThat(chunks.containsAll(fillAndReadBack(sizes))).isTrue();
  }

  @Test
  void anEntryMayBeLargerThanAChunk() {
    assertThat(fillAndReadBack(200, 1 << 20, 200)).hasSize(3);
  }

  /** Returns the arrays that hold the entries. */
  private Set<byte[]> fillAndReadBack(int... sizes) {
    var random = new Random(1);
    var contents = new ArrayList<byte[]>();
    for (int size : sizes) {
      byte[] content = new byte[size];
      random.nextBytes(content);
      contents.add(content);
      buffer.add(STREAM, contents.size(), 0, content, 0, size);
    }
    Set<byte[]> chunks = Collections.newSetFromMap(new IdentityHashMap<>());
    assertThat(buffer.entriesOf(STREAM))
        .map(entry -> entry.content().rest())
        .containsExactlyElementsOf(contents);
    buffer.entriesOf(STREAM).forEach(entry -> chunks.add(entry.bytes()));
    return chunks;
  }
}
