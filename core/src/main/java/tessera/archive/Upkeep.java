package tessera.archive;

import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Chooses the archive's background work, one {@link Task} at a time: a {@link Survey} with its
 * {@link Sweep}, or else a {@link Merge}, or else a step of the {@link Scrub}.
 */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  private static final int RESTS_PER_UPKEEP = 50;

  /** Nothing that can be done without is added to archives that have so much of their room. */
  private static final int MOST_SPARE_PERCENT = 70;

  /** What a look at the packs has shown. */
  private record Look(
      Room room,
      boolean isQuotaReached,
      long bytes,
      long lastBatch,
      long damagedPacks,
      long readabilityChanges,
      boolean wasFileShortened,
      Optional<Merge> merge) {}

  private final PackStore store;
  private final SharedRoom shared;
  private final QuotaProbe quota;
  private final Log log;
  private final Runnable noteAges;
  private final Supplier<Map<ArchiveStream, Survey.Item>> items;
  private final Runnable onSurveyed;
  private final Runnable onFullChanged;
  private final ArchiveSettings settings;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Counter damaged;
  private final Counter cut;
  private final Set<Long> erased = new HashSet<>();
  private Room room = Room.UNKNOWN;
  private long bytes;
  private boolean isQuotaReached;
  private boolean isFull;
  private boolean isOverrun;
  private boolean hasWriteFailed;
  private long damagedPacks;
  private long readabilityChanges;
  private long unreadablePacks;
  private boolean isBusy;
  private boolean isMerging;
  private long packsDuringMerge;
  private long surveyDueNanos;
  private long scrubDueNanos;
  private @Nullable Scrub scrub;
  private boolean hasWarnedOfRoom;

  Upkeep(
      PackStore store,
      SharedRoom shared,
      Runnable noteAges,
      Supplier<Map<ArchiveStream, Survey.Item>> items,
      Runnable onSurveyed,
      Runnable onFullChanged,
      ArchiveSettings settings,
      Log log,
      Clock clock,
      Metrics metrics) {
    this.store = store;
    this.shared = shared;
    this.quota = new QuotaProbe(store.folder(), shared, settings);
    this.log = log;
    this.noteAges = noteAges;
    this.items = items;
    this.onSurveyed = onSurveyed;
    this.onFullChanged = onFullChanged;
    this.settings = settings;
    this.clock = clock;
    this.timer = clock.timer(this::wake);
    this.damaged =
        metrics.counter("archive_damaged_files_total", "Files of history that failed a checksum.");
    this.cut =
        metrics.counter(
            "archive_edits_cut_total", "Edits that left the history early, for lack of room.");
    metrics.gauge(
        "archive_unreadable_files",
        "Files of history that give read errors.",
        Metrics.Merge.SUM,
        () -> unreadablePacks);
    metrics.gauge(
        "archive_bytes", "The size of the history on disk.", Metrics.Merge.SUM, () -> bytes);
    metrics.gauge(
        "archive_full_percent",
        "How much it takes of the room that other files leave, or of its share if that is less.",
        Metrics.Merge.MAX,
        this::fullPercent);
  }

  /** Surveys at once, because until then nobody knows whether the files have all entries. */
  void start() {
    surveyDueNanos = clock.nanos();
    timer.setAfter(0);
  }

  /** Brings the next survey forward, because entries may be missing or have expired. */
  void surveySoon() {
    surveyDueNanos = Math.min(surveyDueNanos, clock.nanos() + settings.upkeepNanos());
  }

  /** Returns what the last look has shown. */
  Room room() {
    return room;
  }

  long fullPercent() {
    return isQuotaReached ? 100 : room.fullPercent();
  }

  boolean hasRoomToSpare() {
    return fullPercent() < MOST_SPARE_PERCENT;
  }

  boolean isFull() {
    return isFull;
  }

  boolean isOverrun() {
    return isOverrun;
  }

  /** Returns whether the last survey could read all packs. */
  boolean hasReadAll() {
    return unreadablePacks == 0;
  }

  /** Returns whether packs are written faster than they are merged. */
  boolean isBehind() {
    return isMerging && packsDuringMerge >= settings.fanIn();
  }

  void onErased(long stream) {
    erased.add(stream);
    if (!hasRoomToSpare()) {
      surveySoon();
    }
  }

  void onPackWritten() {
    packsDuringMerge++;
    if (isBusy) {
      // A long task must not hide that the disk fills.
      store.submit(this::measure, this::onMeasured, unused -> {});
    }
    wake();
  }

  private Room measure() throws IOException {
    return shared.measure(store.bytes(), store.folder().space());
  }

  private void onMeasured(Room now) {
    room = now;
    boolean isOutOfQuota = isQuotaReached && !now.space().hasShare();
    isOverrun = isOutOfQuota || now.isOverrun();
    if (isFull != (isOutOfQuota || now.isFull())) {
      isFull = !isFull;
      onFullChanged.run();
    }
  }

  /** On a full disk, has the log and a sweep free what they can spare. */
  void onWriteFailed() {
    hasWriteFailed = true;
    if (room.space().total() > 0 && room.space().free() < settings.workingBytes()) {
      log.makeRoom(settings.bufferBytes());
      surveySoon();
    }
  }

  private void wake() {
    if (!isBusy) {
      isBusy = true;
      look(true);
    }
  }

  private void look(boolean maySurvey) {
    boolean lacksRoom = hasWriteFailed || log.isDiskFull();
    hasWriteFailed = false;
    long nowNanos = clock.nanos();
    shared.setLogBytes(log.diskBytes());
    store.submit(
        () -> {
          quota.step(lacksRoom, nowNanos);
          Room now = measure();
          return new Look(
              now,
              quota.isReached(),
              store.bytes(),
              store.lastBatch(),
              store.damagedPacks(),
              store.readabilityChanges(),
              store.folder().pollShortened(),
              Merge.due(store, settings, now));
        },
        look -> choose(look, maySurvey),
        this::onFailure);
  }

  private void choose(Look look, boolean maySurvey) {
    noteAges.run();
    isMerging = false;
    bytes = look.bytes;
    isQuotaReached = look.isQuotaReached;
    onMeasured(look.room);
    if (isFull) {
      surveySoon();
    }
    if (isFull && isQuotaReached) {
      log.makeRoom(settings.workingBytes()); // A lower retention has to be logged, and swept.
    }
    if (look.damagedPacks > damagedPacks) {
      LOG.warn("A file of the history was damaged. Its edits will be copied from other servers.");
      damaged.add(look.damagedPacks - damagedPacks);
      damagedPacks = look.damagedPacks;
      surveyDueNanos = clock.nanos();
    }
    if (look.wasFileShortened) {
      scrub = new Scrub(store); // The peers' files may be next.
    }
    if (look.readabilityChanges != readabilityChanges) {
      readabilityChanges = look.readabilityChanges;
      surveyDueNanos = clock.nanos();
    }
    if (maySurvey && (room.isShort() || clock.nanos() >= surveyDueNanos)) {
      survey(look.lastBatch);
    } else if (look.merge.isPresent()) {
      isMerging = true;
      packsDuringMerge = 0;
      run(look.merge.get(), this::restInMergeNanos, () -> look(true));
    } else if (scrub != null && clock.nanos() >= scrubDueNanos) {
      scrubDueNanos = clock.nanos() + settings.upkeepNanos();
      store.submit(scrub::step, this::onScrubbed, this::onFailure);
    } else {
      rest();
    }
  }

  private void survey(long lastBatch) {
    surveyDueNanos = clock.nanos() + settings.surveyNanos();
    scrub = scrub == null ? new Scrub(store) : scrub;
    long targetBytes = room.isShort() ? room.targetBytes() : Long.MAX_VALUE;
    Map<ArchiveStream, Survey.Item> asked = items.get();
    var survey =
        new Survey(store, shared, asked.values(), streamsThatMayReturn(), lastBatch, targetBytes);
    run(
        survey,
        () -> 0,
        () -> {
          unreadablePacks = survey.unreadablePacks();
          asked.forEach(ArchiveStream::onSurveyed);
          onSurveyed.run();
          onCut(survey.entriesCut());
          var sweep = new Sweep(store, shared, survey, isFull ? 0 : targetBytes);
          run(sweep, () -> 0, () -> look(false));
        });
  }

  /**
   * A damaged log has forgotten streams that nobody has erased, and a later start may find them.
   */
  private LongPredicate streamsThatMayReturn() {
    if (!log.hasImages()) {
      erased.clear();
      return stream -> false;
    }
    Set<Long> gone = Set.copyOf(erased);
    return stream -> !gone.contains(stream);
  }

  private void onCut(long entries) {
    cut.add(entries);
    if (entries > 0 && !hasWarnedOfRoom) {
      hasWarnedOfRoom = true;
      LOG.warn(
          "The history has filled the {} MB that it may take of this disk. The boards with the most"
              + " history now lose their oldest edits early.",
          room.limitBytes() / 1_000_000);
    }
  }

  private void onScrubbed(boolean isFinished) {
    scrub = isFinished ? null : scrub;
    look(false);
  }

  /**
   * A merge at full speed takes a core for seconds, which the server's clients may share. So it
   * rests between its steps, and less as the packs for the next merge gather.
   */
  private long restInMergeNanos() {
    long packsLeft = Math.max(0, settings.fanIn() * 3 / 4 - packsDuringMerge);
    return settings.upkeepNanos() / RESTS_PER_UPKEEP * packsLeft / settings.fanIn();
  }

  private void run(Task task, LongSupplier restNanos, Runnable then) {
    store.submit(
        task::step,
        isFinished -> {
          if (isFinished) {
            then.run();
          } else {
            clock.timer(() -> run(task, restNanos, then)).setAfter(restNanos.getAsLong());
          }
        },
        this::onFailure);
  }

  private void onFailure(IOException failure) {
    LOG.debug("The upkeep of the archive will be tried again", failure);
    if (failure instanceof ArchiveFolder.NoRoomException && (room.isShort() || isFull)) {
      log.makeRoom(settings.packBytes()); // A pack must be rewritten before its room is freed.
    }
    surveySoon();
    rest();
  }

  private void rest() {
    isBusy = false;
    isMerging = false;
    timer.setAfter(settings.upkeepNanos());
  }
}
