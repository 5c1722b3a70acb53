package tessera.api;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The eras in which boards take part in a multi-board edit. A board that is not named is in its
 * first era, so an edit of boards that never had a loss spends one byte on this.
 *
 * <p>Two directories that cannot talk may issue the same number. An era is therefore identified by
 * a <em>tag</em>, which is its number together with the random offset of its {@code seq}s.
 */
public record Eras(Map<String, Long> tags) {
  public static final Eras FIRST = new Eras(Map.of());

  private static final int NUMBER_BITS = 23;

  public Eras {
    tags = tags.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(tags));
  }

  public static long tagOf(int number, long seqOffset) {
    return seqOffset << NUMBER_BITS | number;
  }

  public static int numberIn(long tag) {
    return (int) (tag & ((1 << NUMBER_BITS) - 1));
  }

  /** Steps and records of disk format 10 and earlier name no eras, and match only each other. */
  public static Eras orFirst(@Nullable Eras eras) {
    return eras == null ? FIRST : eras;
  }

  public long of(String board) {
    return tags.isEmpty() ? 0 : tags.getOrDefault(board, 0L);
  }

  public Eras with(String board, long tag) {
    if (tag == of(board)) {
      return this;
    }
    var more = new TreeMap<>(tags);
    more.compute(board, (unused, former) -> tag == 0 ? null : tag);
    return new Eras(more);
  }

  /** Whether both name the same vote: one of the same era of the voter, for that of the decider. */
  public boolean agreesWith(Eras other, String voter, String decider) {
    return of(voter) == other.of(voter) && of(decider) == other.of(decider);
  }

  public static Eras read(Decoder in) {
    int count = in.int31();
    if (count == 0) {
      return FIRST;
    }
    Map<String, Long> tags = new TreeMap<>();
    for (int i = 0; i < count; i++) {
      tags.put(in.string(), in.number());
    }
    return new Eras(tags);
  }

  public void write(Encoder out) {
    out.number(tags.size());
    if (!tags.isEmpty()) {
      tags.forEach((board, tag) -> out.string(board).number(tag));
    }
  }

  public static @Nullable Eras readOptional(Decoder in) {
    return in.flag() ? read(in) : null;
  }

  public static void writeOptional(@Nullable Eras eras, Encoder out) {
    out.flag(eras != null);
    if (eras != null) {
      eras.write(out);
    }
  }
}
