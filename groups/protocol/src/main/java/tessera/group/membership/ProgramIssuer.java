package tessera.group.membership;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Decree;
import tessera.group.api.Roster;

/**
 * Names the {@linkplain Decree#issuer issuer} of an era that a program gives out. Nothing keeps a
 * program from giving one era to two sides, so the name tells them apart, and their successors too.
 */
final class ProgramIssuer {
  private ProgramIssuer() {}

  /**
   * Several survivors may each get the order, and must then agree on the name. A sole survivor may
   * get it again on a disk from before the first, and must then choose another.
   *
   * @param source the decree of the log that the era goes on from
   */
  static long of(List<ServerId> survivors, @Nullable Decree source, long incarnation) {
    return survivors.size() == 1 ? incarnation : ofSeveral(survivors, source);
  }

  /** Whether an era's first roster says that it goes on from another side than this decree's. */
  static boolean excludes(Roster first, @Nullable Decree own) {
    Decree decree = first.decree();
    long withoutSource = ofSeveral(first.servers(), null);
    return decree != null
        && (int) decree.issuer() == withoutSource
        && decree.issuer() != withoutSource
        && decree.issuer() != ofSeveral(first.servers(), own);
  }

  /** Disk format 11 names no source. If survivors of both builds get the order, its name wins. */
  private static long ofSeveral(List<ServerId> survivors, @Nullable Decree source) {
    int names =
        survivors.stream().sorted().map(ServerId::toString).collect(joining(",")).hashCode();
    return source == null
        ? names
        : Long.MIN_VALUE
            | ((long) Long.toString(source.issuer()).hashCode() << Integer.SIZE)
            | Integer.toUnsignedLong(names);
  }
}
