package tessera.api;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * Names an era of a board, together with the eras that led to it. Two restores, or two sides that
 * cannot talk, may give one {@code seq} to different edits, but their ids then differ.
 *
 * <p>A client may have seen an era that the board knows nothing of. Since the id includes that
 * era's past, the board can still tell which numbers mean the same to both.
 *
 * @param starts the latest eras, oldest first. A board's first era has none
 */
public record EraId(List<Start> starts) {
  /** The id of a board that starts at 0, until its first loss or restore. */
  public static final EraId FIRST = new EraId(List.of());

  private static final int MAX_STARTS = 8;

  /** The upper half of the random part of an era that begins with a board's creation. */
  private static final long CREATION = 0xc4ea_7e00L;

  private static final String FIRST_TEXT = "0";
  private static final Pattern START = Pattern.compile("\\.([0-9]{1,18})-([0-9a-f]{16})");

  /** The first {@code seq} that belongs to an era, and the random part of its id. */
  public record Start(long seq, long random) {}

  public EraId {
    starts = List.copyOf(starts.subList(Math.max(0, starts.size() - MAX_STARTS), starts.size()));
  }

  /**
   * Returns the id of an era that follows this one. If that is too long, its two oldest eras become
   * one that no client has seen, so that their numbers are taken for no other era's.
   */
  public EraId then(long firstSeq, long random) {
    List<Start> longer = startsThen(firstSeq, random);
    if (longer.size() > MAX_STARTS) {
      Start oldest = longer.remove(0);
      longer.set(0, new Start(oldest.seq(), 31 * oldest.random() + ~longer.get(0).random()));
    }
    return new EraId(longer);
  }

  /** The same before format 14, in which the oldest era is left out. */
  public EraId thenForgetting(long firstSeq, long random) {
    return new EraId(startsThen(firstSeq, random));
  }

  private List<Start> startsThen(long firstSeq, long random) {
    var longer = new ArrayList<>(upTo(firstSeq - 1).starts);
    longer.add(new Start(firstSeq, random));
    return longer;
  }

  /** Returns the random part for the first era of a board that may follow another of its name. */
  public static long randomOfCreation(long cluster) {
    return CREATION << Integer.SIZE | Integer.toUnsignedLong(Long.hashCode(cluster));
  }

  /**
   * Whether this is surely the era of another board, which has since been made under the same name.
   * An id of the full length may no longer tell how its board began.
   */
  public boolean isOfBoardMadeAfter(EraId other) {
    return !starts.isEmpty()
        && starts.get(0).random() >>> Integer.SIZE == CREATION
        && other.starts.size() < MAX_STARTS
        && !other.starts.contains(starts.get(0));
  }

  /** Returns the id that the board had at this {@code seq}. */
  public EraId upTo(long seq) {
    return new EraId(starts.stream().filter(start -> start.seq() <= seq).toList());
  }

  /** Returns this id, or one whose last era begins at {@code seq} if it began later. */
  public EraId begunBy(long seq) {
    return starts.isEmpty() || last().seq() <= seq ? this : then(seq, last().random());
  }

  /** Returns the last {@code seq} that cannot mean different edits under the two ids. */
  public long sharedThrough(EraId other) {
    if (starts.equals(other.starts)) {
      return Long.MAX_VALUE;
    }
    int shared = starts.size() - 1;
    while (shared >= 0 && !other.starts.contains(starts.get(shared))) {
      shared--;
    }
    int sharedThere = shared < 0 ? -1 : other.starts.indexOf(starts.get(shared));
    return Math.min(endOf(shared), other.endOf(sharedThere));
  }

  /** Whether the other era is this one, or has come from it. */
  public boolean leadsTo(EraId other) {
    return starts.isEmpty() || other.starts.contains(last());
  }

  private Start last() {
    return starts.get(starts.size() - 1);
  }

  private long endOf(int index) {
    return index + 1 < starts.size() ? starts.get(index + 1).seq() - 1 : Long.MAX_VALUE;
  }

  public static EraId read(Decoder in) {
    return new EraId(in.list(from -> new Start(from.number(), from.fixed64())));
  }

  public void write(Encoder out) {
    out.list(starts, (start, to) -> to.number(start.seq()).fixed64(start.random()));
  }

  /** Reads what {@link #toString} has written, or throws a {@link MalformedException}. */
  public static EraId parse(String text) {
    if (text.equals(FIRST_TEXT)) {
      return FIRST;
    }
    var starts = new ArrayList<Start>();
    Matcher next = START.matcher(text);
    int end = FIRST_TEXT.length();
    while (text.startsWith(FIRST_TEXT)
        && starts.size() < MAX_STARTS
        && next.region(end, text.length()).lookingAt()) {
      starts.add(
          new Start(Long.parseLong(next.group(1)), HexFormat.fromHexDigitsToLong(next.group(2))));
      end = next.end();
    }
    if (starts.isEmpty() || end != text.length()) {
      throw new MalformedException("not the id of an era");
    }
    return new EraId(starts);
  }

  /** The client libraries take an era for an earlier one if the other's text has its last part. */
  @Override
  public String toString() {
    var text = new StringBuilder(FIRST_TEXT);
    for (Start start : starts) {
      text.append('.').append(start.seq()).append('-');
      text.append(HexFormat.of().toHexDigits(start.random()));
    }
    return text.toString();
  }
}
