package tessera.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Metrics;
import tessera.base.migration.IndexHorizon;
import tessera.log.LedgerOperation.Kind;
import tessera.log.Log.Namespace;

/**
 * Rebuilds the ledgers from the frames and the flaws (lost frames) that the {@link LogScanner}
 * finds.
 *
 * <p>After a flaw, a ledger's later changes are skipped, because they may depend on what was lost,
 * and the ledger keeps its earlier content. Changes are applied again from the next base, which
 * depends on nothing, or from where an earlier recovery found the same flaw and {@linkplain
 * Kind#RESUME resumed} with the same content. A history ledger does the reverse, and keeps the
 * records after the flaw. If the log ends with the flaw, that ledger is not damaged at all: nobody
 * relies on its latest changes, so it is as a slightly earlier crash would have left it.
 *
 * <p>A flaw can vanish, if a bad sector recovers. What was written since builds on the content
 * without the skipped changes, so the log is then read {@linkplain #secondPass again}.
 */
final class LogRecovery implements LogScanner.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  /**
   * The changes of a ledger between these positions were skipped by an earlier recovery. That is
   * void if a later recovery has skipped the record of it, unless that recovery is void in turn.
   */
  private record Skipped(long after, long before) {
    /** Returns those that are not void, given all in the order of the log. */
    static List<Skipped> inForce(List<Skipped> all) {
      var inForce = new ArrayList<Skipped>();
      long reached = Long.MAX_VALUE;
      for (int i = all.size() - 1; i >= 0; i--) {
        if (all.get(i).before() <= reached) {
          inForce.add(all.get(i));
          reached = all.get(i).after();
        }
      }
      return inForce;
    }
  }

  /** The state of one ledger, up to the point to which the log has been read. */
  final class Recovered {
    private final long key;
    private LedgerContents contents = new LedgerContents();
    private long lastChange = LogOffset.NONE;
    private long lastSeen = LogOffset.NONE;
    private boolean flawed;

    /** How many frames the whole log has before the flaw. */
    private long framesBeforeFlaw = -1;

    /** Whether this is a history ledger whose records all lie before a flaw. */
    private boolean hasGap;

    private Recovered(long key) {
      this.key = key;
    }

    long key() {
      return key;
    }

    LedgerContents contents() {
      return contents;
    }

    /** The position of the last change that the contents include. */
    long lastChange() {
      return lastChange;
    }

    /** The position of the last change that was found, even if it was skipped. */
    long lastSeen() {
      return lastSeen;
    }

    /** Returns whether the ledger has damage that no earlier recovery has recorded. */
    boolean isFlawed() {
      return flawed;
    }

    private boolean isHistory() {
      return LedgerKey.isOn(key, Namespace.HISTORY);
    }

    private void onChange(List<LedgerOperation> parts, long position) {
      LedgerOperation first = parts.get(0);
      lastSeen = position;
      if (first.kind().isPiece()) {
        contents.apply(first, position); // Like its base, it depends on nothing before it.
        return;
      }
      if (isSecondPass && wasSkipped(position)) {
        flawed = true;
        return;
      }
      closeGap(first.kind() == Kind.RESUME && first.index() == lastChange);
      if (first.kind().opensBase()) {
        if (first.index() > 0 && first.index() != contents.pieceCount()) {
          onFlaw(); // Its pieces are damaged, or were reclaimed after a later base.
          return;
        }
        if (parts.stream().anyMatch(part -> refersToMissingSegment(part, position))) {
          onFlaw(); // The segment is lost, or was reclaimed after a later base.
          return;
        }
        if (flawed && !isHistory()) {
          contents.records().clear();
        }
        flawed = false;
      } else if (first.kind() == Kind.RESUME) {
        flawed = first.index() != lastChange;
        hasFlawVanished |= first.index() < lastChange;
        resumptions
            .computeIfAbsent(key, unused -> new ArrayList<>())
            .add(new Skipped(first.index(), position));
      }
      if (!flawed || isHistory()) {
        for (LedgerOperation part : parts) {
          contents.apply(part, position);
          if (part.kind() == Kind.TAKEN_OVER) {
            takeOver(ledgers.get(part.index()));
          }
        }
        if (contents.endAtLostPiece()) {
          flaws++; // The damaged frame that it stands for may have been reclaimed.
          flawed = true;
        }
        lastChange = position;
      }
    }

    private boolean wasSkipped(long position) {
      return skipped.getOrDefault(key, List.of()).stream()
          .anyMatch(range -> range.after() < position && position < range.before());
    }

    /** The source's damage is this ledger's too. Its base is gone if this one has a later base. */
    private void takeOver(@Nullable Recovered source) {
      if (source == null || source.contents.basePosition() == LogOffset.NONE) {
        flawed = true;
      } else {
        contents.takeOver(source.contents);
        flawed = source.flawed;
      }
    }

    private boolean refersToMissingSegment(LedgerOperation part, long position) {
      return part.kind() == Kind.REFERENCES
          && !FrameReferences.decode(part.payload(), position).areAllIn(segments::contains);
    }

    private void onFlaw() {
      framesBeforeFlaw = flawed ? framesBeforeFlaw : frames;
      flawed = true;
      hasGap = isHistory();
      contents.dropPieces(); // The lost frames may have begun another checkpoint.
    }

    private void closeGap(boolean didLogEndThere) {
      if (hasGap && !didLogEndThere) {
        contents.records().clear();
      }
      hasGap = false;
    }

    private void finish(boolean headMissing) {
      boolean hasBase = contents.basePosition() != LogOffset.NONE;
      if (!hasBase && !isHistory()) {
        contents = new LedgerContents();
      }
      // A history ledger needs no base, so a missing base does not indicate damage.
      boolean lacksBase = !hasBase && (headMissing || !isHistory());
      boolean lacksOnlyEnd = hasGap && framesBeforeFlaw == frames && !lacksBase;
      closeGap(lacksOnlyEnd);
      flawed |= lacksBase;
      if (flawed && !lacksOnlyEnd) {
        contents.markDamaged();
      }
    }
  }

  private final Set<Long> segments;
  private final long maxRecords;
  private final IndexHorizon horizon;
  private final Long2ObjectHashMap<Recovered> ledgers = new Long2ObjectHashMap<>();
  private final List<LedgerOperation> parts = new ArrayList<>();
  private long changeStart = LogOffset.NONE;
  private boolean partContinues;
  private long frames;
  private int flaws;
  private int blindFlaws;
  private boolean headMissing;
  private boolean tornTail;
  private boolean hasCopiedDamage;
  private final Map<Long, List<Skipped>> resumptions = new HashMap<>();
  private final Map<Long, List<Skipped>> skipped;
  private final boolean isSecondPass;
  private boolean hasFlawVanished;

  LogRecovery(List<Long> segments, long maxRecords) {
    this(Set.copyOf(segments), maxRecords, Map.of());
  }

  private LogRecovery(Set<Long> segments, long maxRecords, Map<Long, List<Skipped>> skipped) {
    this.maxRecords = maxRecords;
    this.horizon = new IndexHorizon(maxRecords);
    this.segments = segments;
    this.skipped = skipped;
    this.isSecondPass = !skipped.isEmpty();
  }

  /** Returns the recovery to read the log with again, if this one has applied skipped changes. */
  Optional<LogRecovery> secondPass() {
    if (!hasFlawVanished || isSecondPass) {
      return Optional.empty();
    }
    var inForce = new HashMap<Long, List<Skipped>>();
    resumptions.forEach((key, all) -> inForce.put(key, Skipped.inForce(all)));
    return Optional.of(new LogRecovery(segments, maxRecords, inForce));
  }

  @Override
  public void onFrame(LogFrame frame, long position) {
    frames++;
    if (frame.kind() == Kind.RECORD && horizon.add(LogOffset.segment(position))) {
      forgetWhatIsBeforeHorizon();
    }
    hasCopiedDamage |= frame.kind().standsForDamage();
    if (frame.has(LogFrame.OPENS)) {
      abandonChange(); // A crash interrupted any change that is still open.
      if (frame.has(LogFrame.CLOSES)) {
        ledger(frame.key()).onChange(List.of(toPart(frame, position)), position);
        return;
      }
      changeStart = position;
    } else if (changeStart == LogOffset.NONE) {
      return; // The start of this change was reclaimed or damaged.
    }
    LedgerOperation part = toPart(frame, position);
    parts.add(partContinues ? join(parts.remove(parts.size() - 1), part) : part);
    partContinues = frame.has(LogFrame.CONTINUES);
    if (frame.has(LogFrame.CLOSES)) {
      ledger(frame.key()).onChange(parts, changeStart);
      abandonChange();
    }
  }

  private void forgetWhatIsBeforeHorizon() {
    long oldest = Collections.min(segments);
    for (Recovered ledger : ledgers.values()) {
      LedgerContents contents = ledger.contents;
      contents.records().dropBefore(horizon.segment(), oldest, contents.checkpointIndex());
    }
  }

  private static LedgerOperation toPart(LogFrame frame, long position) {
    Kind kind = frame.kind();
    if (kind != Kind.RESUME && (frame.index() < 0 || frame.index() == Long.MAX_VALUE)) {
      throw UnreadableLogException.impossible("a record's index");
    }
    if ((kind == Kind.TAKEN_OVER || kind == Kind.REFERENCES)
        && !LedgerKey.isOn(frame.key(), Namespace.SERVER)) {
      throw UnreadableLogException.impossible("a ledger with another's frames");
    }
    byte[] payload = LedgerOperation.NO_PAYLOAD;
    if (kind.hasPayloadInMemory()) {
      payload = new byte[frame.payloadBytes()];
      frame.copyPayload(payload, 0);
    }
    return new LedgerOperation(
        kind, frame.index(), new long[] {FrameLocation.of(position, frame.length())}, payload);
  }

  private static LedgerOperation join(LedgerOperation start, LedgerOperation piece) {
    long[] places = Arrays.copyOf(start.places(), start.places().length + 1);
    places[places.length - 1] = piece.places()[0];
    int length = start.payload().length;
    byte[] payload = Arrays.copyOf(start.payload(), length + piece.payload().length);
    System.arraycopy(piece.payload(), 0, payload, length, piece.payload().length);
    return new LedgerOperation(start.kind(), start.index(), places, payload);
  }

  private void abandonChange() {
    parts.clear();
    partContinues = false;
    changeStart = LogOffset.NONE;
  }

  @Override
  public void onFlaw(long key) {
    flaws++;
    abandonChange();
    ledger(key).onFlaw();
  }

  @Override
  public void onBlindFlaw() {
    blindFlaws++;
    abandonChange();
    ledgers.values().forEach(Recovered::onFlaw);
  }

  @Override
  public void onHeadMissing() {
    headMissing = true;
    blindFlaws++;
  }

  @Override
  public void onTornTail() {
    tornTail = true;
  }

  private Recovered ledger(long key) {
    Recovered ledger = ledgers.get(key);
    if (ledger == null) {
      ledger = new Recovered(key);
      ledger.flawed = blindFlaws > 0; // The ledger may have begun in the lost data.
      ledgers.put(key, ledger);
    }
    return ledger;
  }

  boolean hasMetFlaw() {
    return flaws + blindFlaws > 0;
  }

  /**
   * Cuts each listed ledger off before its first lost frame. A list makes a ledger whole, like any
   * base, and only the end of the log shows which of its frames have not been moved since.
   */
  void checkListedFrames(LongPredicate isSound) {
    boolean mayAnyBeLost = hasMetFlaw() || hasCopiedDamage;
    long oldest = segments.stream().min(Long::compare).orElse(0L);
    LongPredicate isInLog =
        place -> segments.contains(LogOffset.segment(FrameLocation.position(place, oldest)));
    for (Recovered ledger : ledgers.values()) {
      LongPredicate isThere = mayAnyBeLost ? isSound : isInLog;
      if (ledger.contents.endAtLostItem(places -> !Arrays.stream(places).allMatch(isThere))) {
        flaws++;
        ledger.flawed = true;
      }
    }
  }

  /** Reports what was found, and returns the ledgers, oldest base first. */
  List<Recovered> finish(Metrics metrics) {
    var all = new ArrayList<>(ledgers.values());
    all.forEach(ledger -> ledger.finish(headMissing));
    all.sort(
        Comparator.comparingLong((Recovered ledger) -> ledger.contents.basePosition())
            .thenComparingLong(Recovered::key));
    long damaged = all.stream().filter(Recovered::isFlawed).count();
    metrics
        .counter("log_torn_tails_total", "Unfinished writes that recovery cut off.")
        .add(tornTail ? 1 : 0);
    metrics
        .counter("log_flaws_total", "Places where recovery found synced bytes lost.")
        .add(flaws + blindFlaws);
    metrics
        .counter("log_damaged_ledgers_total", "Ledgers that recovery found newly damaged.")
        .add(damaged);
    if (damaged + flaws + blindFlaws > 0) {
      LOG.warn(
          "The log has {} bad frames and {} unreadable stretches; {} of {} ledgers newly lost data",
          flaws,
          blindFlaws,
          damaged,
          all.size());
    }
    return all;
  }
}
