package tessera.api;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Where a board stood when its servers were last surveyed. It is only a hint: a feed or a search
 * shows nothing that the board has not told it itself.
 *
 * @param sinceSeq where {@code seq} last jumped to, or 0
 * @param bytes the heap that one replica's state and labels take, when that was last known
 */
public record BoardHead(
    BoardHead.Trust trust, long seq, long sinceSeq, EraId era, long bytes, boolean isDeleted) {
  /** How much the head proves, from the most to the least. */
  public enum Trust {
    /** The sequencer gave it, and had delivered all that it had logged. */
    CURRENT,
    /** The sequencer gave it, but another member may have confirmed further edits. */
    BUSY,
    /** It comes from a follower, or from the survey before. */
    UNSURE,
    /** No replica has answered, and only the bytes may mean something. */
    NONE
  }

  public static BoardHead unknown(boolean seemsDeleted) {
    return unknown(seemsDeleted, 0);
  }

  /** Returns the head of a silent board of this size. A silence frees no quota. */
  public static BoardHead unknown(boolean seemsDeleted, long bytes) {
    return new BoardHead(Trust.NONE, 0, 0, EraId.FIRST, bytes, seemsDeleted);
  }

  /** Returns the head of a board that has no copy left. Older servers take it for unknown. */
  public static BoardHead writtenOff(boolean seemsDeleted) {
    return new BoardHead(Trust.NONE, 0, Long.MAX_VALUE, EraId.FIRST, 0, seemsDeleted);
  }

  public boolean isWrittenOff() {
    return !isKnown() && sinceSeq == Long.MAX_VALUE;
  }

  public boolean isKnown() {
    return trust != Trust.NONE;
  }

  public boolean isOfSequencer() {
    return trust == Trust.CURRENT || trust == Trust.BUSY;
  }

  public BoardHead unsure() {
    return new BoardHead(Trust.UNSURE, seq, sinceSeq, era, bytes, isDeleted);
  }

  /** Whether the two differ only in the board's size. */
  public boolean standsAs(BoardHead other) {
    return equals(
        new BoardHead(other.trust, other.seq, other.sinceSeq, other.era, bytes, other.isDeleted));
  }

  /** Counts the edits after this {@code seq}, as far as they follow the last jump. */
  public long editsAfter(long other) {
    return Math.max(0, seq - Math.max(other, sinceSeq));
  }

  static BoardHead read(Decoder in) {
    return new BoardHead(
        in.choice(Trust.values()), in.number(), in.number(), readEra(in), in.number(), in.flag());
  }

  /** Nearly all boards are in their first era, and then share one object. */
  private static EraId readEra(Decoder in) {
    return in.flag() ? EraId.read(in) : EraId.FIRST;
  }

  void write(Encoder out) {
    out.choice(trust).number(seq).number(sinceSeq).flag(!era.starts().isEmpty());
    if (!era.starts().isEmpty()) {
      era.write(out);
    }
    out.number(bytes).flag(isDeleted);
  }
}
