package tessera.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Bounds that cover every edit that a board has decided. A restored board treats all covered edits
 * as settled or expired, and so applies none of them twice.
 *
 * @param floorMillis 0, except for a board of disk format 6, where no entry need cover an edit with
 *     an earlier {@code at}
 */
public record DedupWatermarks(long floorMillis, List<Client> clients, List<Tombstone> tombstones) {
  /** Written in place of format 6's floor, to signal that tombstones follow. */
  private static final long WITH_TOMBSTONES = -1;

  /**
   * Upper bounds on the {@code n} and {@code at} of a client's decided edits. A client may have
   * several entries.
   */
  public record Client(String name, long n, long latestAtMillis) {}

  /**
   * Covers edits whose outcomes are no longer kept, either of one client or of any client.
   *
   * @param client the {@link #keyOf key} of the client's name, or {@link #ANY_CLIENT}
   * @param n the highest {@code n} of the edits
   * @param fromMillis a lower bound on their {@code at}
   * @param toMillis an upper bound on their {@code at}
   */
  public record Tombstone(long client, long n, long fromMillis, long toMillis) {
    public static final long ANY_CLIENT = 0;

    /**
     * Covers every edit without {@code at}, on a board that requires one. No client has its key, so
     * an earlier release takes it for a tombstone that covers nothing.
     */
    public static final Tombstone OF_UNDATED_EDITS = new Tombstone(2, Long.MAX_VALUE, 0, 0);

    public static Tombstone ofAnyClient(long fromMillis, long toMillis) {
      return new Tombstone(ANY_CLIENT, Long.MAX_VALUE, fromMillis, toMillis);
    }

    /** FNV-1a, made odd. A collision only makes a tombstone cover more old edits than it must. */
    public static long keyOf(String name) {
      long hash = 0xcbf29ce484222325L;
      for (int i = 0; i < name.length(); i++) {
        hash = (hash ^ name.charAt(i)) * 0x100000001b3L;
      }
      return hash << 1 | 1;
    }

    public static Tombstone read(Decoder in) {
      long client = in.fixed64();
      long n = in.number();
      long fromMillis = in.number();
      return new Tombstone(client, n, fromMillis, fromMillis + in.number());
    }

    public void write(Encoder out) {
      out.fixed64(client).number(n).number(fromMillis).number(toMillis - fromMillis);
    }
  }

  public static DedupWatermarks read(Decoder in) {
    long first = in.number();
    boolean hasTombstones = first == WITH_TOMBSTONES;
    return new DedupWatermarks(
        hasTombstones ? in.number() : first,
        in.list(from -> new Client(from.string(), from.number(), from.number())),
        hasTombstones ? in.list(Tombstone::read) : List.of());
  }

  public void write(Encoder out) {
    boolean hasTombstones = !tombstones.isEmpty() || floorMillis == WITH_TOMBSTONES;
    if (hasTombstones) {
      out.number(WITH_TOMBSTONES);
    }
    out.number(floorMillis);
    out.list(clients, (it, to) -> to.string(it.name()).number(it.n()).number(it.latestAtMillis()));
    if (hasTombstones) {
      out.list(tombstones, Tombstone::write);
    }
  }
}
