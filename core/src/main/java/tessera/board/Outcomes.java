package tessera.board;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The replicated table by which an edit is applied at most once.
 *
 * <p>An attempt is judged afresh only if its edit has no outcome here, its {@code n} is above its
 * client's settled mark, and its {@code at} is not below the <em>floor</em>. An outcome is
 * forgotten only when one of the other two will stop every copy. The floor rises in the board's
 * order, so all replicas forget the same things at the same position, whatever their clocks say.
 */
final class Outcomes {
  /** For how long a client may resend an edit, and so how far the floor trails the time. */
  static final long RESEND_WINDOW_MILLIS = 5 * 60_000;

  /**
   * Outcomes and clients together; beyond it edits are refused. It takes about 14,000 edits a
   * second to get there, from clients that never say what they have settled.
   */
  static final int MAX_ENTRIES = 1 << 23;

  /** Expiries are rounded up to this, so that a busy client seldom moves in {@link #byExpiry}. */
  private static final long EXPIRY_STEP_MILLIS = 10_000;

  private static final Comparator<ClientOutcomes> SOONEST_FIRST =
      Comparator.comparingLong(ClientOutcomes::expiryMillis).thenComparing(ClientOutcomes::id);

  private final Map<ClientId, ClientOutcomes> byId = new HashMap<>();
  private final TreeSet<ClientOutcomes> byExpiry = new TreeSet<>(SOONEST_FIRST);
  private long floorMillis;
  private int outcomes;

  @Nullable Outcome find(EditId id) {
    ClientOutcomes client = byId.get(ClientId.of(id));
    return client == null ? null : client.find(id.n());
  }

  /**
   * The answer to an attempt that must not be judged afresh, or null. Any copy with the same {@code
   * at} is from now on stopped for good, whatever the clocks do: a voter lets go of its hold on the
   * strength of that.
   */
  @Nullable Answer recall(EditId id, long atMillis, String board) {
    ClientOutcomes client = byId.get(ClientId.of(id));
    if (client != null) {
      Outcome outcome = client.find(id.n());
      if (outcome != null || id.n() <= client.settled()) {
        byExpiry.remove(client);
        client.keep(id.n(), atMillis);
        byExpiry.add(client);
        return outcome != null
            ? outcome.toAnswer(board)
            : new Answer.Invalid(
                Answer.Invalid.Reason.SETTLED,
                "this client has settled edit " + id.n() + "; give a new edit a new n");
      }
    }
    return atMillis < floorMillis
        ? new Answer.Invalid(
            Answer.Invalid.Reason.EXPIRED,
            "'at' is older than what the board remembers; its history tells what became of the edit")
        : null;
  }

  /** Whether an edit is settled, or will have expired once the floor has risen so far. */
  boolean isStale(EditId id, long atMillis, long nextFloorMillis) {
    ClientOutcomes client = byId.get(ClientId.of(id));
    return atMillis < Math.max(floorMillis, nextFloorMillis)
        || (client != null && id.n() <= client.settled());
  }

  int entries() {
    return outcomes + byId.size();
  }

  /** Only edits raise the floor, so a full table must still admit one that would free some. */
  boolean hasRoom(long nextFloorMillis) {
    return entries() < MAX_ENTRIES || byExpiry.first().expiryMillis() < nextFloorMillis;
  }

  void raiseFloor(long millis) {
    floorMillis = Math.max(floorMillis, millis);
    while (!byExpiry.isEmpty() && byExpiry.first().expiryMillis() < floorMillis) {
      ClientOutcomes client = byExpiry.first();
      byExpiry.remove(client);
      byId.remove(client.id());
      outcomes -= client.size();
    }
  }

  void remember(EditId id, long atMillis, long settled, Outcome outcome) {
    ClientOutcomes client = byId.computeIfAbsent(ClientId.of(id), ClientOutcomes::new);
    long expiryMillis = expiryOf(atMillis);
    boolean moves = expiryMillis > client.expiryMillis();
    if (moves) {
      byExpiry.remove(client);
    }
    outcomes -= client.size();
    client.add(id.n(), outcome, expiryMillis);
    client.trim(settled, floorMillis);
    outcomes += client.size();
    if (moves) {
      byExpiry.add(client);
    }
  }

  /**
   * The floor that must be passed before an outcome is forgotten.
   *
   * <p>The edit's own {@code at} would do if every copy bore it. But a resend that leaves it out is
   * stamped anew, up to a window later, and may then lie in some queue for any time: so the floor
   * must pass that later stamp too. The window starts no earlier than the board's own time, in case
   * a slow clock stamped the first attempt.
   */
  private long expiryOf(long atMillis) {
    long boardMillis = floorMillis + RESEND_WINDOW_MILLIS;
    long lastStampMillis = Math.max(atMillis, boardMillis) + RESEND_WINDOW_MILLIS;
    return (lastStampMillis / EXPIRY_STEP_MILLIS + 1) * EXPIRY_STEP_MILLIS;
  }

  void write(Encoder out) {
    out.number(floorMillis).list(byExpiry, ClientOutcomes::write);
  }

  static Outcomes read(Decoder in) {
    var table = new Outcomes();
    table.floorMillis = in.number();
    for (ClientOutcomes client : in.list(ClientOutcomes::read)) {
      table.byId.put(client.id(), client);
      table.byExpiry.add(client);
      table.outcomes += client.size();
    }
    return table;
  }
}
