package tessera.archive;

import java.util.ArrayList;
import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * An immutable set of ordinals.
 *
 * @param ranges in ascending order, with a gap between any two
 */
public record Ranges(List<Range> ranges) {
  public static final Ranges NONE = new Ranges(List.of());

  /** The ordinals above {@code after}, up to and including {@code last}. */
  public record Range(long after, long last) {}

  public static Ranges of(long after, long last) {
    return after < last ? new Ranges(List.of(new Range(after, last))) : NONE;
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(long ordinal) {
    return ranges.stream().anyMatch(range -> range.after < ordinal && ordinal <= range.last);
  }

  /** Returns the highest ordinal up to which all are in this set, or 0. */
  long prefix() {
    return isEmpty() || ranges.get(0).after > 0 ? 0 : ranges.get(0).last;
  }

  /** Returns the lowest ordinal after which all up to this one are in this set. */
  public long runEndingAt(long ordinal) {
    return ranges.stream()
        .filter(range -> range.after < ordinal && ordinal <= range.last)
        .mapToLong(Range::after)
        .findAny()
        .orElse(ordinal);
  }

  public Ranges minus(Ranges other) {
    Ranges rest = this;
    for (Range range : other.ranges) {
      rest = rest.minus(range);
    }
    return rest;
  }

  private Ranges minus(Range cut) {
    var rest = new ArrayList<Range>(ranges.size() + 1);
    for (Range range : ranges) {
      if (range.after < cut.after) {
        rest.add(range.last <= cut.after ? range : new Range(range.after, cut.after));
      }
      if (range.last > cut.last) {
        rest.add(range.after >= cut.last ? range : new Range(cut.last, range.last));
      }
    }
    return rest.isEmpty() ? NONE : new Ranges(rest);
  }

  public Ranges plus(Ranges other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    Ranges all = of(0, Long.MAX_VALUE);
    return all.minus(all.minus(this).minus(other));
  }

  public Ranges within(Ranges other) {
    return minus(minus(other));
  }

  /** Returns the ordinals of entries that are in ascending order. */
  public static Ranges of(List<Entry> entries) {
    var ranges = new ArrayList<Range>();
    int start = 0;
    for (int i = 1; i <= entries.size(); i++) {
      long last = entries.get(i - 1).ordinal();
      if (i == entries.size() || entries.get(i).ordinal() != last + 1) {
        ranges.add(new Range(entries.get(start).ordinal() - 1, last));
        start = i;
      }
    }
    return new Ranges(ranges);
  }

  public void write(Encoder out) {
    out.list(ranges, (range, to) -> to.number(range.after).number(range.last));
  }

  public static Ranges read(Decoder in) {
    return in.list(from -> of(from.number(), from.number())).stream().reduce(NONE, Ranges::plus);
  }
}
