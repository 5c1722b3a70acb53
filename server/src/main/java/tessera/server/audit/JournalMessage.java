package tessera.server.audit;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/** What servers send each other to copy journals. */
sealed interface JournalMessage {
  /**
   * No journal has this id. An {@link Append} to it asks whether the receiver has copies left to
   * make, and {@link Holds} answers with a length of 0 if it has none. So does an earlier release.
   */
  long COPIES_LEFT = 0;

  long journal();

  void write(Encoder out);

  static JournalMessage read(Decoder in) {
    int kind = in.int31();
    return switch (kind) {
      case 0 -> new Append(in.fixed64(), sizeIn(in), in.bytes());
      case 1 -> new Holds(in.fixed64(), sizeIn(in));
      default -> throw new MalformedException("unknown journal message " + kind);
    };
  }

  private static long sizeIn(Decoder in) {
    long size = in.number();
    if (size < 0) {
      throw new MalformedException("a journal has no negative offset");
    }
    return size;
  }

  /** Offers a part of a journal. Without bytes, it only asks how much the receiver holds. */
  record Append(long journal, long offset, byte[] bytes) implements JournalMessage {
    @Override
    public void write(Encoder out) {
      out.number(0).fixed64(journal).number(offset).bytes(bytes);
    }
  }

  /** Answers an {@link Append} with how many bytes of the journal the sender has synced. */
  record Holds(long journal, long length) implements JournalMessage {
    @Override
    public void write(Encoder out) {
      out.number(1).fixed64(journal).number(length);
    }
  }
}
