package tessera.group.store;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Metrics;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.log.Extent;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Keeps the log of an erased replica for a week, if it may be the last copy of any data.
 *
 * <p>The log is kept rather than the state in memory. The log also has the entries that were
 * confirmed elsewhere but not yet delivered here, and it contains only state whose hash a second
 * member has confirmed. Nothing is read or copied: another ledger takes the frames over where they
 * lie, so any number of replicas of any size can be set aside in one turn, even on a full disk.
 * That is logged before the erasure, so a crash cannot keep the erasure and lose the copy.
 *
 * <p>Age is counted in hours of this server's uptime, so a wrong wall clock cannot expire a copy.
 *
 * <p>A copy that was declared lost does not age until it is {@linkplain #release released}. It may
 * have confirmed edits that the group lacks, and the server may have come back without anyone's
 * knowledge.
 */
public final class SetAsideCopies {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideCopies.class);
  private static final long HOUR_NANOS = HOURS.toNanos(1);
  private static final long KEPT_HOURS = 7 * 24;

  /** Above this total size the oldest copies are deleted early, but not within their first day. */
  private static final long BUDGET_BYTES = 1L << 30;

  private static final long LEAST_HOURS = 24;

  /** Above this number of copies, the oldest is deleted regardless of its age. */
  private static final int MAX_COPIES = 100_000;

  /** The heap that a copy's description and the indexes of its ledgers take, as measured. */
  private static final int HEAP_BYTES_PER_COPY = 2_500;

  private static final int REPEATS_PER_STEP = 16;
  private static final long REPEAT_PAUSE_NANOS = MILLISECONDS.toNanos(10);
  private static final long REPEAT_RETRY_NANOS = SECONDS.toNanos(1);

  private final Log log;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Ledger hours;
  private final SetAsideParts parts;
  private final Counter added;
  private final Counter droppedEarly;
  private final ArrayDeque<SetAsideCopy> oldestFirst = new ArrayDeque<>();
  private final BitSet numbers = new BitSet();
  private final Map<Integer, SetAsideCopy> lost = new LinkedHashMap<>();

  /** Each group's latest copy at the start. A crash may have come between it and the erasure. */
  private final Map<GroupId, SetAsideCopy> fromBeforeStart = new HashMap<>();

  /** The numbers of the synced copies whose descriptions may all lie in one sector. */
  private final BitSet exposed = new BitSet();

  private final Clock.Timer repeatTimer;

  private Consumer<SetAsideCopy> lostListener = unused -> {};
  private Consumer<SetAsideCopy> dropListener = unused -> {};
  private LongConsumer heapListener = unused -> {};
  private long reportedHeapBytes;
  private Function<GroupId, String> labels = unused -> "";
  private long bytes;
  private long lostBytes;
  private long hour;
  private long hourBeganNanos;
  private boolean isGapUnsynced;

  public SetAsideCopies(Log log, Clock clock, Metrics metrics) {
    this.log = log;
    this.clock = clock;
    this.timer = clock.timer(this::onHour);
    this.repeatTimer = clock.timer(this::repeatDescriptions);
    this.hours = log.ledger(Log.Namespace.SERVER, SetAsideCopy.HOURS_LEDGER);
    this.parts = new SetAsideParts(log);
    this.added = metrics.counter("replicas_set_aside_total", "Erased replicas whose log was kept.");
    this.droppedEarly =
        metrics.counter("set_aside_dropped_early_total", "Copies dropped before their week's end.");
    metrics.gauge(
        "set_aside_copies",
        "Erased replicas that are still kept.",
        Metrics.Merge.SUM,
        () -> oldestFirst.size() + lost.size());
    metrics.gauge(
        "set_aside_bytes", "The size of those copies.", Metrics.Merge.SUM, () -> bytes + lostBytes);
    metrics.gauge(
        "set_aside_lost_copies",
        "Those that may have edits that their board lacks: the kept copies.",
        Metrics.Merge.SUM,
        this::lostCopies);
    byte[] state = hours.state();
    hour = state == null ? 0 : new Decoder(state).number();
    for (SetAsideCopy copy : parts.copiesWithoutDescription()) {
      SetAsideCopy.ledgerOf(copy.number(), log).putState(describe(copy));
    }
    List<SetAsideCopy> copies = SetAsideCopy.allIn(log);
    copies.stream().sorted(Comparator.comparingLong(SetAsideCopy::hour)).forEach(this::track);
    copies.stream()
        .sorted(Comparator.comparingLong(SetAsideCopy::wallMillis))
        .forEach(copy -> fromBeforeStart.put(copy.group(), copy));
    parts.keepOnlyThoseOf(copies);
    // An earlier run may have stopped before it had described these again.
    copies.stream()
        .filter(
            copy -> copy.parts() == 0 && !SetAsideCopy.ledgerOf(copy.number(), log).wasDamaged())
        .forEach(copy -> exposed.set(copy.number()));
    if (!exposed.isEmpty()) {
      repeatTimer.setAfter(REPEAT_RETRY_NANOS);
    }
  }

  /** Counts the copies that were declared lost. */
  public int lostCopies() {
    return lost.size();
  }

  /** Passes on the heap that the copies take now, and afterwards each change of that. */
  public void followHeap(LongConsumer onChange) {
    heapListener = onChange;
    reportedHeapBytes = 0;
    reportHeap();
  }

  private void reportHeap() {
    long change =
        (long) HEAP_BYTES_PER_COPY * (oldestFirst.size() + lost.size()) - reportedHeapBytes;
    if (change != 0) {
      reportedHeapBytes += change;
      heapListener.accept(change);
    }
  }

  /** Sets what gives the label of a replica that is about to be set aside as declared lost. */
  public void useLabels(Function<GroupId, String> other) {
    labels = other;
  }

  /** Passes on each copy that was declared lost: the present ones now, and later ones when made. */
  public void followLost(Consumer<SetAsideCopy> listener) {
    lostListener = listener;
    List.copyOf(lost.values()).forEach(listener);
  }

  /** Returns the copies that will expire, and tells the listener of each that does from now on. */
  public List<SetAsideCopy> followExpiring(Consumer<SetAsideCopy> onDropped) {
    dropListener = onDropped;
    return List.copyOf(oldestFirst);
  }

  /**
   * Lets a copy that was declared lost expire like any other, counting from now. It takes the name
   * and the label that are given here.
   *
   * @param coveringEra the era that has all that the copy has, if that is the reason, or else 0
   */
  public SetAsideCopy release(SetAsideCopy copy, SetAsideCopy.Cause cause, int coveringEra) {
    invariant(lost.remove(copy.number()) != null, "a copy is released once");
    lostBytes -= copy.bytes();
    LOG.info("A copy of board {} will now expire ({})", copy.name(), cause);
    return changeCause(copy, cause, coveringEra);
  }

  /** Returns the copies that were released because an era has all that they have, oldest first. */
  public List<SetAsideCopy> covered() {
    return oldestFirst.stream().filter(copy -> copy.coveringEra() > 0).toList();
  }

  /** Takes back the release of a {@link #covered} copy, unless that is done or it has expired. */
  public void keepAgain(SetAsideCopy copy) {
    if (oldestFirst.remove(copy)) {
      bytes -= copy.bytes();
      lostListener.accept(changeCause(copy, SetAsideCopy.Cause.DECLARED_LOST, 0));
    }
  }

  private SetAsideCopy changeCause(SetAsideCopy copy, SetAsideCopy.Cause cause, int coveringEra) {
    Ledger ledger = SetAsideCopy.ledgerOf(copy.number(), log);
    // A new state clears the ledger's own mark of damage.
    boolean isIntact = copy.wasIntact() && !ledger.wasDamaged();
    SetAsideCopy changed =
        copy.nowIn(log)
            .orElseThrow()
            .named(copy.name(), copy.label())
            .withCause(cause, coveringEra, hour, isIntact);
    ledger.putState(describe(changed));
    track(changed);
    return changed;
  }

  /** Returns a cursor at the beginning of the copy. */
  public SetAsideCursor open(SetAsideCopy copy) {
    return new SetAsideCursor(copy, log, parts);
  }

  /** Begins to store a {@linkplain SetAsideCopy#duplicate duplicate} of another server's copy. */
  public Arrival receive(SetAsideCopy duplicate) {
    int number = numbers.nextClearBit(1);
    numbers.set(number);
    return new Arrival(duplicate.numbered(number));
  }

  /** A copy on its way in. It is described last, and a start erases parts without a description. */
  public final class Arrival {
    private final SetAsideCopy copy;
    private int count;

    private Arrival(SetAsideCopy copy) {
      this.copy = copy;
    }

    public SetAsideCopy copy() {
      return copy;
    }

    public void add(byte[] piece, boolean isOfCheckpoint) {
      parts.put(copy, count++, piece, isOfCheckpoint);
    }

    public void finish() {
      SetAsideCopy whole = copy.dividedInto(count);
      SetAsideCopy.ledgerOf(whole.number(), log).reduceTo(describe(whole));
      track(whole);
      lostListener.accept(whole);
    }

    public void abandon() {
      parts.erase(copy);
      numbers.clear(copy.number());
      dropListener.accept(copy);
    }
  }

  /** Keeps the content of the group's ledger, which the caller then erases. */
  public void add(GroupId group, String name, SetAsideCopy.Cause cause, boolean isIntact) {
    Ledger replica = log.ledger(Log.Namespace.GROUP, group.number());
    Optional<SetAsideCopy> interrupted =
        Optional.ofNullable(fromBeforeStart.remove(group))
            .flatMap(it -> it.nowIn(log))
            .filter(it -> it.cause() == cause && hasFramesOf(replica, it));
    if (interrupted.isPresent()) {
      takeOver(replica, interrupted.get());
      return;
    }
    int number = numbers.nextClearBit(1);
    var copy =
        new SetAsideCopy(
            number,
            group,
            name,
            cause,
            clock.wallMillis(),
            hour,
            replica.contentBytes(),
            false,
            0,
            isIntact,
            0,
            cause == SetAsideCopy.Cause.DECLARED_LOST ? labels.apply(group) : "");
    takeOver(replica, copy);
    track(copy);
    added.increment();
    LOG.info("The replica of board {} is set aside ({})", name, cause);
    dropWhatIsDue();
    if (cause == SetAsideCopy.Cause.DECLARED_LOST) {
      lostListener.accept(copy);
    }
  }

  /**
   * Only this record leads to the frames, so it is written twice, to two sectors. Copies that will
   * expire do without the gap if they come in a crowd, which would hold up the log. They are
   * described again after the sync.
   */
  private void takeOver(Ledger replica, SetAsideCopy copy) {
    Ledger ledger = SetAsideCopy.ledgerOf(copy.number(), log);
    ledger.takeOver(replica, describe(copy));
    boolean hasGap =
        !isGapUnsynced || (copy.cause() == SetAsideCopy.Cause.DECLARED_LOST && log.hasRoom());
    if (hasGap) {
      log.endBatch();
      isGapUnsynced = true;
      log.afterSync(() -> isGapUnsynced = false);
    }
    ledger.takeOver(replica, describe(copy));
    if (!hasGap) {
      log.afterSync(
          () -> {
            exposed.set(copy.number());
            repeatTimer.setWithin(REPEAT_PAUSE_NANOS);
          });
    }
  }

  /** This changes no content, so it does no harm if a number has passed to another copy. */
  private void repeatDescriptions() {
    for (int i = 0; i < REPEATS_PER_STEP && !exposed.isEmpty(); i++) {
      int number = exposed.nextSetBit(0);
      if (!log.hasRoom() || !SetAsideCopy.ledgerOf(number, log).repeatBase()) {
        repeatTimer.setAfter(REPEAT_RETRY_NANOS);
        return;
      }
      exposed.clear(number);
    }
    if (!exposed.isEmpty()) {
      repeatTimer.setAfter(REPEAT_PAUSE_NANOS);
    }
  }

  private boolean hasFramesOf(Ledger replica, SetAsideCopy copy) {
    return Extent.areSame(SetAsideCopy.ledgerOf(copy.number(), log).extents(), replica.extents());
  }

  private void track(SetAsideCopy copy) {
    if (copy.cause() == SetAsideCopy.Cause.DECLARED_LOST) {
      lost.put(copy.number(), copy);
      lostBytes += copy.bytes();
    } else {
      if (oldestFirst.isEmpty()) {
        hourBeganNanos = clock.nanos();
        timer.setAfter(HOUR_NANOS);
      }
      oldestFirst.add(copy);
      bytes += copy.bytes();
    }
    numbers.set(copy.number());
    hour = Math.max(hour, copy.hour());
    SetAsideCopy.ledgerOf(copy.number(), log).onDivisionWanted(() -> divide(copy));
    reportHeap();
  }

  /** The copy's own ledger lets go last, so a crash leaves either it or all of the parts. */
  private void divide(SetAsideCopy copy) {
    Ledger ledger = SetAsideCopy.ledgerOf(copy.number(), log);
    List<Extent> extents = ledger.extents();
    parts.add(copy, extents);
    // What recovery found damaged counts as one more part, which is missing.
    int count = extents.size() + (ledger.wasDamaged() ? 1 : 0);
    ledger.reduceTo(describe(copy.dividedInto(count)));
  }

  private void onHour() {
    long passed = (clock.nanos() - hourBeganNanos) / HOUR_NANOS;
    hour += passed;
    hourBeganNanos += passed * HOUR_NANOS;
    hours.putState(new Encoder().number(hour).toBytes());
    dropWhatIsDue();
    if (!oldestFirst.isEmpty()) {
      timer.setAfter(hourBeganNanos + HOUR_NANOS - clock.nanos());
    }
  }

  private void dropWhatIsDue() {
    while (!oldestFirst.isEmpty()) {
      SetAsideCopy oldest = oldestFirst.getFirst();
      long wholeHours = hour - oldest.hour() - 1;
      if (wholeHours < KEPT_HOURS) {
        if (oldestFirst.size() <= MAX_COPIES
            && (bytes <= BUDGET_BYTES || wholeHours < LEAST_HOURS)) {
          return;
        }
        droppedEarly.increment();
        LOG.warn("The copy of board {} is dropped early, for want of room", oldest.name());
      }
      oldestFirst.removeFirst();
      numbers.clear(oldest.number());
      bytes -= oldest.bytes();
      SetAsideCopy.ledgerOf(oldest.number(), log).erase();
      parts.erase(oldest);
      dropListener.accept(oldest);
      reportHeap();
    }
  }

  static byte[] describe(SetAsideCopy copy) {
    var out = new Encoder();
    copy.write(out);
    return out.toBytes();
  }
}
