package tessera.api;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/** What a client has seen of a board: this era, up to this {@code seq}. */
public record EraMark(EraId era, long seq) {
  private static final int MAX_SEQ_DIGITS = 18;

  /** Whether the client has seen a number that may mean another edit in the given era. */
  public boolean straysFrom(EraId other) {
    return seq > era.sharedThrough(other);
  }

  /** Reads {@code ERA@SEQ}. An id alone stands for the whole era. */
  public static EraMark parse(String text) {
    int at = text.indexOf('@');
    if (at < 0) {
      return new EraMark(EraId.parse(text), Long.MAX_VALUE);
    }
    int digits = text.length() - at - 1;
    boolean isNumber = digits >= 1 && digits <= MAX_SEQ_DIGITS;
    for (int i = at + 1; isNumber && i < text.length(); i++) {
      isNumber = text.charAt(i) >= '0' && text.charAt(i) <= '9';
    }
    if (!isNumber) {
      throw new MalformedException("not a seq");
    }
    return new EraMark(
        EraId.parse(text.substring(0, at)), Long.parseLong(text, at + 1, text.length(), 10));
  }

  public static EraMark read(Decoder in) {
    return new EraMark(EraId.read(in), in.number());
  }

  public void write(Encoder out) {
    era.write(out);
    out.number(seq);
  }

  static @Nullable EraMark readOptional(Decoder in) {
    return in.flag() ? read(in) : null;
  }

  static void writeOptional(@Nullable EraMark mark, Encoder out) {
    out.flag(mark != null);
    if (mark != null) {
      mark.write(out);
    }
  }
}
