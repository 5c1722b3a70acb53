package tessera.archive;

import java.util.Arrays;
import tessera.base.Decoder;

/**
 * One entry of a stream. Its content is a part of an array that other entries may share.
 *
 * @param ordinal its number in the stream, from 1 on
 * @param millis its time, or 0 if it has none. It then expires with the next entry that has one
 */
public record Entry(long ordinal, long millis, byte[] bytes, int offset, int length) {
  public Entry(long ordinal, long millis, byte[] content) {
    this(ordinal, millis, content, 0, content.length);
  }

  public Decoder content() {
    return new Decoder(bytes, offset, length);
  }

  Entry unshared() {
    return new Entry(ordinal, millis, Arrays.copyOfRange(bytes, offset, offset + length));
  }
}
