package tessera.board;

import java.util.ArrayList;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Judged;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The replicated table by which an edit is applied at most once.
 *
 * <p>An attempt is judged afresh only if its edit has no outcome here, its {@code n} is above its
 * client's settled mark, and its {@code at} is not below the <em>floor</em>. An outcome is
 * forgotten only when one of the other two will stop every copy. The floor rises in the board's
 * order, so all replicas forget the same things at the same position, whatever their clocks say.
 *
 * <p>That is enough for copies that bear one {@code at}. An edit that has none is stamped anew at
 * each attempt, by clocks that may say anything, so two more rules use no wall clock at all. An
 * outcome is kept until the <em>aged floor</em> shows that nine minutes have really passed. And a
 * copy is not judged if something may have been remembered and forgotten while it was under way.
 */
final class Outcomes {
  /** For how long a client may resend an edit, and so how far the floor trails the time. */
  static final long RESEND_WINDOW_MILLIS = 5 * 60_000;

  /**
   * Outcomes and clients together; beyond it edits are refused. It takes about 14,000 edits a
   * second to get there, from clients that never say what they have settled.
   */
  static final int MAX_ENTRIES = 1 << 23;

  /** An outcome's expiry lies further than this above the floor at which it was remembered. */
  private static final long LIFETIME_MILLIS = 2 * RESEND_WINDOW_MILLIS;

  /** Expiries are rounded up to this, so that a snapshot finds most of them equal. */
  private static final long EXPIRY_STEP_MILLIS = 10_000;

  private final Clients clients = new Clients();
  private long floorMillis;
  private long agedFloorMillis;

  private int outcomes;
  private int forgotten; // Not replicated.

  @Nullable Outcome find(EditId id) {
    ClientOutcomes client = clients.find(id);
    return client == null ? null : client.find(id.n());
  }

  /**
   * The answer to an attempt that must not be judged afresh, or null. Any copy with the same {@code
   * at} is from now on stopped for good, whatever the clocks do: a voter lets go of its hold on the
   * strength of that.
   */
  @Nullable Answer recall(EditId id, long atMillis, String board) {
    ClientOutcomes client = clients.find(id);
    if (client != null) {
      Outcome outcome = client.find(id.n());
      if (outcome != null || id.n() <= client.settled()) {
        client.keep(id.n(), atMillis);
        return outcome != null ? outcome.toAnswer(board) : settled(id);
      }
    }
    return atMillis < floorMillis ? expired() : null;
  }

  static Answer expired() {
    return new Answer.Invalid(
        Answer.Invalid.Reason.EXPIRED,
        "'at' is older than what the board remembers; its history tells what became of the edit");
  }

  static Answer settled(EditId id) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.SETTLED,
        "this client has settled edit "
            + id.n()
            + ", or its board was restored since; give a new edit a new n");
  }

  boolean isSettled(EditId id) {
    ClientOutcomes client = clients.find(id);
    return client != null && id.n() <= client.settled();
  }

  boolean willHaveExpired(long atMillis, Floors floors) {
    return atMillis < Math.max(floorMillis, floors.nextMillis());
  }

  /** Whether an outcome that came after the floor stood there may be gone again. */
  boolean mayHaveForgottenSince(long seenFloorMillis) {
    return seenFloorMillis < agedFloorMillis;
  }

  long floorMillis() {
    return floorMillis;
  }

  int entries() {
    return outcomes + clients.size();
  }

  /**
   * Only edits raise the floors, so a full table must still admit one that frees some entries, or
   * that takes the floor past them and so begins their nine minutes.
   */
  boolean hasRoom(Floors floors) {
    if (entries() < MAX_ENTRIES) {
      return true;
    }
    long soonestMillis = clients.soonestExpiryMillis();
    return soonestMillis < floors.nextMillis()
        && (soonestMillis >= floorMillis || soonestMillis < floors.agedMillis() + LIFETIME_MILLIS);
  }

  void raiseFloors(Floors floors) {
    floorMillis = Math.max(floorMillis, floors.nextMillis());
    agedFloorMillis = Math.max(agedFloorMillis, floors.agedMillis());
    int expired = clients.forgetBelow(horizonMillis());
    outcomes -= expired;
    forgotten += expired;
  }

  /** How many outcomes have gone with their silent clients since the last call. */
  int takeForgotten() {
    int count = forgotten;
    forgotten = 0;
    return count;
  }

  void remember(EditId id, long atMillis, long settled, Outcome outcome) {
    ClientOutcomes known = clients.find(id);
    ClientOutcomes client = known != null ? known : new ClientOutcomes(ClientOutcomes.nameIn(id));

    outcomes -= client.size();
    client.add(id.n(), outcome, expiryOf(atMillis));
    client.trim(settled, horizonMillis());
    outcomes += client.size();
    if (known == null) {
      clients.add(client);
    }
  }

  /** The edits that are committed may be applied already, and have no outcome yet. */
  Judged judged(Collection<Commitment> open) {
    var all = new ArrayList<Judged.Client>();
    clients
        .all()
        .forEach(it -> all.add(new Judged.Client(it.name(), it.highest(), it.expiryMillis())));
    for (Commitment edit : open) {
      all.add(
          new Judged.Client(
              ClientOutcomes.nameIn(edit.id()), edit.id().n(), expiryOf(edit.atMillis())));
    }
    return new Judged(floorMillis, all);
  }

  static Outcomes after(Judged judged) {
    var byName = new TreeMap<String, ClientOutcomes>();
    for (Judged.Client entry : judged.clients()) {
      ClientOutcomes client = byName.computeIfAbsent(entry.name(), ClientOutcomes::new);
      client.trim(entry.n(), 0);
      client.keep(entry.n(), entry.expiryMillis());
    }
    var table = new Outcomes();
    table.floorMillis = judged.floorMillis();
    byName.values().forEach(table.clients::add);
    return table;
  }

  /** What expires below this is forgotten. It was remembered before the aged floor was reached. */
  private long horizonMillis() {
    return Math.min(floorMillis, agedFloorMillis + LIFETIME_MILLIS);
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
    long lastStampMillis = Math.max(atMillis + RESEND_WINDOW_MILLIS, floorMillis + LIFETIME_MILLIS);
    return (lastStampMillis / EXPIRY_STEP_MILLIS + 1) * EXPIRY_STEP_MILLIS;
  }

  void write(Encoder out) {
    out.number(floorMillis).number(agedFloorMillis).list(clients.all(), ClientOutcomes::write);
  }

  static Outcomes read(Decoder in) {
    var table = new Outcomes();
    table.floorMillis = in.number();
    table.agedFloorMillis = in.number();

    for (ClientOutcomes client : in.list(ClientOutcomes::read)) {
      table.clients.add(client);
      table.outcomes += client.size();
    }
    return table;
  }
}
