package tessera.group.api;

import java.util.Collection;
import java.util.function.Function;

/**
 * Whether a server has all that its application {@linkplain Group#holdLeavers copies beside the
 * state}, such as a board's history. Only {@link #WHOLE} permits an erasure or an all-clear.
 */
public enum Holding {
  /** It is in reach and up to date, and says that it lacks nothing that anyone could supply. */
  WHOLE,
  /** Its last word was that it lacks something, or that it is empty. */
  LACKING,
  /** It is silent or behind, whatever it has said before. */
  UNKNOWN;

  /** Whether these servers have enough whole copies to be a majority of a roster of this size. */
  public static <T> boolean isWholeOnMajority(
      int size, Collection<T> servers, Function<T, Holding> holdingOf) {
    return servers.stream().filter(it -> holdingOf.apply(it) == WHOLE).count() > size / 2;
  }
}
