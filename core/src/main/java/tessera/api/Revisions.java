package tessera.api;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Counts the changes of a board's or the directory's settings, and says when each was last set. A
 * change names the count at which it was first sent, and leaves alone whatever has been set since.
 * So no copy of it undoes a later change, however late it comes.
 *
 * <p>Clients see a count as a <em>revision</em>, which includes the era. A loss or a restore takes
 * the count back, and no earlier revision is valid afterwards.
 *
 * @param floor the latest count that an entry had which was dropped for room
 * @param entries the settings that were set last, oldest first
 */
public record Revisions(long count, long floor, List<Revisions.Entry> entries) {
  public static final Revisions NONE = new Revisions(0, 0, List.of());

  /** The answer to a change whose revision is of another era, or too old to compare. */
  public static final Answer.Invalid EXPIRED =
      new Answer.Invalid(
          Answer.Invalid.Reason.EXPIRED,
          "it is not known what has changed since that revision; look, and send the request anew");

  /** With this, a revision is a number that JavaScript can represent. */
  private static final long ERA_MASK = (1L << 52) - 1;

  /** The hash of a setting's name, and the count that its last change made. */
  public record Entry(long setting, long count) {}

  /** Returns the present revision, which is never 0, in an era with this hash. */
  public long revisionIn(long era) {
    return firstOf(era) + count;
  }

  /** Whether it is known what has been set since this revision. */
  public boolean reachesBackTo(long revision, long era) {
    return firstOf(era) + floor <= revision && revision <= revisionIn(era);
  }

  public boolean wasSetSince(String setting, long revision, long era) {
    return firstOf(era) + countOf(setting) > revision;
  }

  /** Returns a count after which this setting has not been set. It is 0 if it never was. */
  public long countOf(String setting) {
    long hash = hashOf(setting);
    return entries.stream()
        .filter(entry -> entry.setting() == hash)
        .mapToLong(Entry::count)
        .findAny()
        .orElse(floor);
  }

  /** Counts a change of these settings, and keeps at most so many entries. */
  public Revisions after(Collection<String> settings, int capacity) {
    if (settings.isEmpty()) {
      return this;
    }
    var next = new ArrayList<>(entries);
    for (String setting : settings) {
      long hash = hashOf(setting);
      next.removeIf(entry -> entry.setting() == hash);
      next.add(new Entry(hash, count + 1));
    }
    int dropped = Math.max(0, next.size() - capacity);
    return new Revisions(
        count + 1,
        dropped == 0 ? floor : next.get(dropped - 1).count(),
        List.copyOf(next.subList(dropped, next.size())));
  }

  public static Revisions read(Decoder in) {
    return new Revisions(
        in.number(), in.number(), in.list(from -> new Entry(from.fixed64(), from.number())));
  }

  public void write(Encoder out) {
    out.number(count).number(floor);
    out.list(entries, (entry, to) -> to.fixed64(entry.setting()).number(entry.count()));
  }

  public byte[] toBytes() {
    var out = new Encoder();
    write(out);
    return out.toBytes();
  }

  private static long firstOf(long era) {
    return 1 + (era & ERA_MASK);
  }

  private static long hashOf(String setting) {
    return Hashing.komihash5_0().hashCharsToLong(setting);
  }
}
