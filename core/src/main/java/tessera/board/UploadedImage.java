package tessera.board;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import tessera.base.ByteSource;

/**
 * The pieces of an image that have arrived. They are kept as they came, so that neither a further
 * piece nor a checkpoint copies them, and they take no more heap than their length.
 */
final class UploadedImage {
  private final List<byte[]> pieces = new ArrayList<>();
  private int size;

  int size() {
    return size;
  }

  void append(byte[] piece) {
    if (piece.length > 0) {
      pieces.add(piece);
      size += piece.length;
    }
  }

  /** Returns the bytes that have arrived so far. */
  ByteSource open() {
    Iterator<byte[]> rest = List.copyOf(pieces).iterator();
    return new ByteSource() {
      private ByteSource piece = ByteSource.of(new byte[0]);
      private int remaining = size;

      @Override
      public int remaining() {
        return remaining;
      }

      @Override
      public void read(byte[] target, int offset, int length) {
        for (int done = 0; done < length; ) {
          piece = piece.remaining() > 0 ? piece : ByteSource.of(rest.next());
          int count = Math.min(length - done, piece.remaining());
          piece.read(target, offset + done, count);
          done += count;
        }
        remaining -= length;
      }
    };
  }
}
