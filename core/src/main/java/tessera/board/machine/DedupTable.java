package tessera.board.machine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.DedupWatermarks;
import tessera.api.DedupWatermarks.Tombstone;
import tessera.api.EditId;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep.HandOver.Move;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.migration.OldSnapshots;
import tessera.migration.RisingFloor;

/**
 * The replicated table that ensures that an edit is applied at most once.
 *
 * <p>An attempt is evaluated only if its edit has no outcome here, its {@code n} is above its
 * client's settled mark, and it is not among the {@link ForgottenEdits}. An outcome is kept for ten
 * minutes of monotonic time, which are mapped to a logical clock that ticks with each attempt.
 * Outcomes are dropped in the board's order, so all replicas drop the same ones at the same
 * position. Each outcome has its edit's {@link Fingerprint}, so that a different edit under the
 * same name is not given it.
 *
 * <p>Wall clocks decide only whether the current attempt is too old, and leave no state that
 * affects other clients' edits or later ones. Clocks that were wrong therefore do no harm once they
 * are corrected.
 *
 * <p>An edit without {@code at} gets a new timestamp at each attempt, so no record of its earlier
 * timestamps can identify it. It has expired if its client's name is known with a forgotten {@code
 * n} that is no lower. Nor is an attempt evaluated if an outcome may have been both recorded and
 * dropped while it was in flight.
 */
public final class DedupTable {
  /** For how long a client may resend an edit, and so how far the floor trails the time. */
  public static final long RESEND_WINDOW_MILLIS = 5 * 60_000;

  /**
   * One message advances {@link #agedTick} by at most this much beyond the oldest client, and so
   * drops about this many clients at most.
   */
  private static final int MAX_AGING_TICKS = 1 << 14;

  /** A client that has paused for this long is not expected back soon. */
  private static final long VISITOR_PAUSE_MILLIS = 30_000;

  private final ClientIndex clients = new ClientIndex(this::count);
  private final ForgottenEdits forgottenEdits = new ForgottenEdits();
  private long tick;

  /** What was remembered before this tick is over ten minutes old, and is forgotten. */
  private long agedTick;

  /** The {@link RisingFloor} of an old log. It is 0 from the first edit of a later format on. */
  private long risingFloorMillis;

  private int outcomes;
  private long digest;

  // These are not replicated.
  private int forgotten;
  private long bytes;
  private ObjLongConsumer<String> observer = (subject, grownBytes) -> {};

  interface OutcomeVisitor {
    void visit(EditId id, long latestAtMillis, EditOutcome outcome);
  }

  /** Visits the final answers, and not the {@link AppliedParts}. */
  void forEachOutcome(OutcomeVisitor visitor) {
    for (ClientOutcomes client : clients.all()) {
      if (client.name().kind() == ClientName.Kind.EDITS) {
        client.forEachOutcome(visitor);
      }
    }
  }

  /** Returns the confirmed multi-board edits that are neither settled nor below this floor. */
  public List<Move> movesSince(long floorMillis) {
    var moves = new ArrayList<Move>();
    forEachOutcome(
        (id, atMillis, outcome) -> {
          if (atMillis >= floorMillis
              && !outcome.isAppliedHereAlone()
              && outcome.other() instanceof Answer.Confirmed confirmed) {
            moves.add(new Move(id, atMillis, outcome.fingerprint(), confirmed));
          }
        });
    return moves;
  }

  ClientIndex clients() {
    return clients;
  }

  @Nullable EditOutcome find(EditId id) {
    ClientOutcomes client = clients.find(id);
    return client == null ? null : client.find(id.n());
  }

  @Nullable EditOutcome find(ClientName name, long n) {
    ClientOutcomes client = clients.find(name);
    return client == null ? null : client.find(n);
  }

  /**
   * Returns the outcome of an {@linkplain AppliedParts applied part}. Each edit asks for that, so
   * its own client, which is in the CPU cache, notes how far its parts go.
   */
  @Nullable EditOutcome findPart(EditId id) {
    ClientOutcomes editor = clients.guessEditor(id);
    if (editor != null) {
      if (editor.highestPart() == ClientOutcomes.UNKNOWN) {
        ClientOutcomes parts = clients.peek(ClientName.ofParts(id));
        editor.setHighestPart(parts == null ? Long.MIN_VALUE : parts.highest());
      }
      if (id.n() > editor.highestPart()) {
        return null;
      }
    }
    return find(ClientName.ofParts(id), id.n());
  }

  /**
   * Returns whether edit {@code n} of the same client is known to need no further try. A settled
   * edit is not: it may have been held, and its next try may still be on its way.
   */
  boolean hasEnded(EditId sibling, long n) {
    EditOutcome outcome = find(ClientName.of(sibling), n);
    return outcome != null
        && !(outcome.other() instanceof Answer.Rejected rejected && rejected.isWorthRetrying());
  }

  /** Returns the {@code seq} of the same client's single-board edit {@code n}, or else 0. */
  long seqOf(EditId sibling, long n) {
    EditOutcome outcome = find(ClientName.of(sibling), n);
    return outcome == null ? 0 : outcome.seq();
  }

  /**
   * Returns the answer to an attempt that must not be evaluated, or null. Any duplicate with the
   * same {@code at} is then blocked permanently, whatever the clocks do. A voter relies on that
   * when it releases its hold, and so does a client that treats an expired edit as failed because
   * the history lacks it.
   */
  @Nullable Answer recall(
      EditId id, long fingerprint, long atMillis, Timestamps timestamps, String board) {
    return recall(id, fingerprint, atMillis, /* isUndated= */ false, timestamps, board);
  }

  @Nullable Answer recall(
      EditId id,
      long fingerprint,
      long atMillis,
      boolean isUndated,
      Timestamps timestamps,
      String board) {
    ClientOutcomes client = clients.find(id);
    if (client != null) {
      EditOutcome outcome = client.find(id.n());
      if (outcome != null || id.n() <= client.settled()) {
        client.noteAttempt(id.n(), atMillis);
        if (isUnderRisingFloor()) {
          client.keepUntil(id.n(), atMillis);
        }
        return outcome != null ? outcome.answerTo(fingerprint, board) : settled(id);
      }
    }
    boolean isLateCopy = isUndated && mayHaveForgottenUndated(client, id);
    if (!isLateCopy && !isKnownToBeOld(client, id, atMillis, timestamps)) {
      if (!isClosed(atMillis)) {
        return null;
      }
      if (timestamps.rules().refusesClosedTimes()) {
        return BoardRefusals.closedTime(); // It may well be new, so "expired" could be untrue.
      }
    }
    if (!isUnderRisingFloor()) {
      long key = Tombstone.keyOf(ClientName.of(id).text());
      forgottenEdits.add(new Tombstone(key, id.n(), atMillis, atMillis));
      forgottenEdits.compact(timestamps);
    }
    return isLateCopy ? expiredWithoutAt() : expired();
  }

  private static Answer expiredWithoutAt() {
    return new Answer.Invalid(
        Answer.Invalid.Reason.EXPIRED,
        "it has no 'at', and the board has forgotten this client's edits up to its n;"
            + " its history tells what became of the edit. Give a new edit a higher n, or 'at'");
  }

  static Answer expired() {
    return new Answer.Invalid(
        Answer.Invalid.Reason.EXPIRED,
        "'at' is older than what the board remembers; its history tells what became of the edit");
  }

  public static Answer settled(EditId id) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.SETTLED,
        "this client has settled edit "
            + id.n()
            + ", or its board was restored since; give a new edit a new n");
  }

  /** Returns false if a flipped bit could hide this edit's outcome, or has changed it. */
  public boolean isSoundFor(EditId id) {
    ClientOutcomes client = clients.find(id);
    return !clients.isCorrupt() && (client == null || client.isSoundFor(id.n()));
  }

  public boolean isSettled(EditId id) {
    ClientOutcomes client = clients.find(id);
    return client != null && id.n() <= client.settled();
  }

  boolean isSettled(ClientName name, long n) {
    ClientOutcomes client = clients.find(name);
    return client != null && n <= client.settled();
  }

  public boolean willHaveExpired(BoardMessage.Edit edit) {
    ClientOutcomes client = clients.find(edit.id());
    return isKnownToBeOld(client, edit.id(), edit.atMillis(), edit.timestamps())
        || isClosed(edit.atMillis())
        || (edit.isUndated() && mayHaveForgottenUndated(client, edit.id()));
  }

  private boolean mayHaveForgottenUndated(@Nullable ClientOutcomes client, EditId id) {
    return (client != null && client.mayHaveForgottenUndated(id.n()))
        || forgottenEdits.coversUndated(id);
  }

  /** Whether the board takes no edit without {@code at}. */
  public boolean requiresAt() {
    return forgottenEdits.coversAllUndated();
  }

  void requireAt(boolean isRequired) {
    forgottenEdits.setCoversAllUndated(isRequired);
  }

  private boolean isClosed(long atMillis) {
    return !isUnderRisingFloor() && forgottenEdits.coversAllAt(atMillis);
  }

  private boolean isKnownToBeOld(
      @Nullable ClientOutcomes client, EditId id, long atMillis, Timestamps timestamps) {
    if (atMillis < Math.max(timestamps.floorMillis(), risingFloorMillis)) {
      return true;
    }
    return !isUnderRisingFloor()
        && ((client != null && client.mayHaveForgotten(id.n(), atMillis))
            || forgottenEdits.coversByName(id, atMillis));
  }

  /** Returns whether an outcome that was recorded after this tick may have been dropped. */
  boolean mayHaveForgottenSince(long seenTick) {
    return seenTick < agedTick;
  }

  public long tick() {
    return tick;
  }

  /**
   * Returns a hash of the clients' settled marks and outcomes, and of the logical clock. A replica
   * whose clock is wrong would otherwise be found only once it had made its peers forget too early.
   */
  long digest() {
    return Digests.of(digest, tick, agedTick) + (clients.isCorrupt() ? 1 : 0);
  }

  public int entries() {
    return outcomes + clients.size();
  }

  /** Estimates the memory of the clients and their outcomes, at the time of a snapshot. */
  public long bytes() {
    return bytes;
  }

  /** Estimates the memory that stays when all outcomes have been forgotten. */
  public long tombstoneBytes() {
    return forgottenEdits.bytes();
  }

  /** Returns the least part of {@link #bytes} that this edit frees by what it settles. */
  public long bytesSettledBy(EditId id, long settled) {
    ClientOutcomes client = clients.find(id);
    return client == null ? 0 : client.bytesUpTo(settled);
  }

  /** Tells the observer how each subject's part of {@link #bytes} changes, beginning from 0. */
  public void observe(ObjLongConsumer<String> next) {
    observer = next;
    clients.forEachCharge(observer);
  }

  /** Saves memory in a table that has just been read. */
  public void packClients() {
    clients.unpacked().forEach(client -> count(client, -clients.pack(client)));
  }

  /** Takes back all that the observer was told. */
  public void discard() {
    clients.forEachCharge((subject, charged) -> observer.accept(subject, -charged));
    observer = (subject, grownBytes) -> {};
  }

  /**
   * Lowers the aged tick for a message, so that its delivery takes little time however many clients
   * fell silent together. That only makes the board keep outcomes for a few more messages.
   */
  public long limitAging(long wantedTick) {
    return wantedTick - agedTick <= MAX_AGING_TICKS
        ? wantedTick
        : Math.min(wantedTick - MAX_AGING_TICKS, clients.oldestTick()) + MAX_AGING_TICKS;
  }

  /** Advances the table's time to the time that an edit's sender has seen. */
  void advance(Timestamps timestamps) {
    long floorMillis = timestamps.floorMillis();
    if (timestamps.rules().hasRisingFloor()) {
      risingFloorMillis = Math.max(risingFloorMillis, floorMillis);
      tick = Math.max(tick, floorMillis);
    } else {
      if (isUnderRisingFloor()) {
        leaveRisingFloor();
      }
      tick++;
      replaceRisingFloor(floorMillis);
    }
    agedTick = Math.max(agedTick, Math.min(tick, timestamps.agedTick()));
    List<Tombstone> tombstones = null;
    for (ClientOutcomes client : clients.removeOlderThan(horizonTick())) {
      outcomes -= client.size();
      digest -= client.digest();
      forgotten += client.size();
      count(client, -client.bytes());
      if (!isUnderRisingFloor()) {
        tombstones = tombstones == null ? new ArrayList<>() : tombstones;
        tombstones.addAll(client.tombstones());
      }
    }
    if (tombstones != null) {
      forgottenEdits.addAll(tombstones);
    }
    forgottenEdits.compact(timestamps);
  }

  /** Advances the time, and drops the old outcomes of the clients that are still active too. */
  void forget(Timestamps timestamps) {
    advance(timestamps);
    for (ClientOutcomes client : clients.unpacked()) {
      if (client.size() > 1) {
        long bytesBefore = client.bytes();
        outcomes -= client.size();
        digest -= client.digest();
        client.forgetBefore(agedTick);
        digest += client.digest();
        outcomes += client.size();
        count(client, client.bytes() - bytesBefore);
      }
    }
  }

  void renumber(Renumbering renumbering) {
    for (ClientOutcomes client : clients.unpackAll()) {
      long bytesBefore = client.bytes();
      digest -= client.digest();
      client.renumber(renumbering);
      digest += client.digest();
      count(client, client.bytes() - bytesBefore);
    }
    packClients();
  }

  private void add(ClientOutcomes client) {
    clients.enter(client);
    digest += client.digest();
    outcomes += client.size();
    count(client, client.bytes());
  }

  private void count(ClientOutcomes client, long grownBytes) {
    if (grownBytes != 0) {
      bytes += grownBytes;
      observer.accept(client.subject(), grownBytes);
    }
  }

  /** Whether the next edit may replace the floor of format 6 with a lower one. */
  public boolean hasRisingFloor() {
    return risingFloorMillis != 0;
  }

  private boolean isUnderRisingFloor() {
    return RisingFloor.isInForce(risingFloorMillis, tick);
  }

  /** What was remembered before this tick is dropped. Format 6 also waited for the floor. */
  private long horizonTick() {
    return isUnderRisingFloor()
        ? Math.min(agedTick, RisingFloor.tickOf(risingFloorMillis))
        : agedTick;
  }

  private void leaveRisingFloor() {
    for (ClientOutcomes client : clients.unpackAll()) {
      client.deriveFromExpiries(risingFloorMillis);
      tick = Math.max(tick, client.lastTick());
    }
  }

  /**
   * Only wrong clocks can have left the old floor above the present one, so that part is dropped.
   */
  private void replaceRisingFloor(long floorMillis) {
    if (risingFloorMillis != 0 && floorMillis != 0) {
      forgottenEdits.add(Tombstone.ofAnyClient(0, Math.min(risingFloorMillis, floorMillis) - 1));
      risingFloorMillis = 0;
    }
  }

  /**
   * Returns how many outcomes were dropped together with their inactive clients since the last
   * call.
   */
  public int takeForgotten() {
    int count = forgotten;
    forgotten = 0;
    return count;
  }

  void remember(EditId id, long atMillis, long settled, EditOutcome outcome) {
    ClientOutcomes active = clients.guessEditor(id);
    if (active != null) {
      remember(active, false, id.n(), atMillis, settled, outcome);
    } else {
      remember(ClientName.of(id), id.n(), atMillis, settled, outcome);
    }
  }

  void remember(ClientName name, long n, long atMillis, long settled, EditOutcome outcome) {
    ClientOutcomes known = clients.find(name);
    ClientOutcomes client = known != null ? known : new ClientOutcomes(name);

    remember(client, known == null, n, atMillis, settled, outcome);
  }

  private void remember(
      ClientOutcomes client,
      boolean isNew,
      long n,
      long atMillis,
      long settled,
      EditOutcome outcome) {
    long bytesBefore = isNew ? 0 : client.bytes();
    outcomes -= client.size();
    digest -= isNew ? 0 : client.digest();
    boolean isVisitor =
        isNew
            || (atMillis > client.latestAtMillis() + VISITOR_PAUSE_MILLIS
                && clients.hasManyUnpacked());
    client.add(n, outcome, atMillis, tick);
    if (isUnderRisingFloor()) {
      client.keepUntil(n, RisingFloor.expiryOf(atMillis, risingFloorMillis));
    }
    client.trim(settled, horizonTick());
    digest += client.digest();
    outcomes += client.size();
    if (isNew) {
      clients.enter(client);
    }
    if (client.kind() == ClientName.Kind.PARTS
        && clients.get(client.name().as(ClientName.Kind.EDITS)) instanceof ClientOutcomes editor) {
      editor.setHighestPart(ClientOutcomes.UNKNOWN);
    }
    count(client, client.bytes() - bytesBefore - (isVisitor ? clients.pack(client) : 0));
  }

  /** The edits that are committed may be applied already, and have no outcome yet. */
  public DedupWatermarks judged(Collection<CommitRecord> open) {
    var recent = new ArrayList<DedupWatermarks.Client>();
    List<Tombstone> tombstones = forgottenEdits.tombstones();
    for (ClientOutcomes client : clients.all()) {
      recent.add(
          new DedupWatermarks.Client(
              client.name().text(), client.highest(), client.latestAtMillis()));
      tombstones.addAll(client.tombstones());
    }
    for (CommitRecord edit : open) {
      recent.add(
          new DedupWatermarks.Client(
              ClientName.of(edit.id()).text(), edit.id().n(), edit.atMillis()));
    }
    return WatermarkBudget.fit(new DedupWatermarks(risingFloorMillis, recent, tombstones));
  }

  public static DedupTable after(DedupWatermarks judged) {
    var table = new DedupTable();
    table.risingFloorMillis = judged.floorMillis();
    table.tick = judged.floorMillis();
    var byName = new TreeMap<String, ClientOutcomes>();
    for (DedupWatermarks.Client entry : judged.clients()) {
      ClientOutcomes client = byName.computeIfAbsent(entry.name(), ClientOutcomes::new);
      client.trim(entry.n(), 0);
      client.assumeAttemptsUpTo(entry.latestAtMillis(), judged.floorMillis());
    }
    byName.values().forEach(table::add);
    table.forgottenEdits.addAll(judged.tombstones());
    return table;
  }

  public void write(Encoder out) {
    out.number(risingFloorMillis).number(agedTick).number(tick);
    clients.write(out);
    forgottenEdits.write(out);
  }

  static DedupTable read(Decoder in, long format) {
    var table = new DedupTable();
    long floorMillis = in.number();
    table.risingFloorMillis = floorMillis;
    table.agedTick = in.number();
    List<ClientOutcomes> clients;
    if (OldSnapshots.hasExpiries(format)) {
      table.tick = floorMillis;
      clients = in.list(from -> ClientOutcomes.readWithExpiries(from, floorMillis));
    } else {
      table.tick = in.number();
      clients = in.list(from -> ClientOutcomes.read(from, format));
      table.forgottenEdits.read(in);
    }
    clients.forEach(table::add);
    return table;
  }
}
