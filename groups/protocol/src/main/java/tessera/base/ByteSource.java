package tessera.base;

/**
 * Bytes of a known length that are read once, from start to end. They need not exist in one piece,
 * and they do not change, so their reader may take many turns.
 */
public interface ByteSource {
  /** Returns the number of bytes that have not been read. */
  int remaining();

  /** Copies the next bytes into the target. At least that many must remain. */
  void read(byte[] target, int offset, int length);

  /** Returns the next bytes, which are fewer than the limit only at the end. */
  default byte[] read(int maxBytes) {
    byte[] piece = new byte[Math.min(maxBytes, remaining())];
    read(piece, 0, piece.length);
    return piece;
  }

  default byte[] readAll() {
    return read(remaining());
  }

  static ByteSource of(byte[] bytes) {
    return of(bytes, bytes.length);
  }

  /** Returns the encoder's content, without copying it. The encoder must not be used again. */
  static ByteSource of(Encoder encoder) {
    return of(encoder.buffer(), encoder.size());
  }

  private static ByteSource of(byte[] bytes, int end) {
    return new ByteSource() {
      private int next;

      @Override
      public int remaining() {
        return end - next;
      }

      @Override
      public void read(byte[] target, int offset, int length) {
        System.arraycopy(bytes, next, target, offset, length);
        next += length;
      }
    };
  }

  default ByteSource followedBy(ByteSource second) {
    ByteSource first = this;
    return new ByteSource() {
      @Override
      public int remaining() {
        return first.remaining() + second.remaining();
      }

      @Override
      public void read(byte[] target, int offset, int length) {
        int fromFirst = Math.min(length, first.remaining());
        first.read(target, offset, fromFirst);
        second.read(target, offset + fromFirst, length - fromFirst);
      }
    };
  }
}
