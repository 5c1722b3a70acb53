package tessera.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Counter;
import tessera.base.MalformedException;
import tessera.base.Metrics;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.log.SharedHistory;
import tessera.runtime.Clock;

/**
 * A node's archive. It gathers the new entries of all its {@link ArchiveStream}s in one batch,
 * while the batch before it is written.
 *
 * <p>It never drops an entry. When too much waits to be written, because the disk is slow or fails,
 * it {@linkplain Log#holdBack holds back the log}, and the node takes no more messages. One that
 * {@link #isFull} does not, since it takes a message to shorten a retention.
 */
public final class Archive {
  /** The ledgers of the two batches, in the history's namespace. No group's number gives these. */
  public static final List<Integer> LEDGERS = SharedHistory.UNWRITTEN;

  /** The ledger that has the {@link LaneRecord}, in the same namespace. */
  public static final int TIME_LEDGER = Integer.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);

  /** A batch for which somebody waits is written this many times sooner than others. */
  private static final int HURRY_FACTOR = 100;

  /** Copies may use this much of the time in which none was made. */
  private static final long COPY_BURST_NANOS = MILLISECONDS.toNanos(100);

  private static final int AGES_AT_ONCE = 16;
  private static final long AGES_PAUSE_NANOS = MILLISECONDS.toNanos(10);

  private final ArchiveSettings settings;
  private final Clock clock;
  private final Counter copiedBytes;
  private final Log log;
  private final RandomGenerator random;
  private final PackStore store;
  private final SharedRoom room;
  private final LaneRecord record;
  private final RunningTime runningTime;
  private final Upkeep upkeep;
  private final Clock.Timer flushTimer;
  private final Counter added;
  private final Set<ArchiveStream> streams = new LinkedHashSet<>();
  private final List<Runnable> roomWaiters = new ArrayList<>();
  private Batch open;

  /** Is empty, unless it is being written or could not be. */
  private Batch sealed;

  /**
   * The newest pack's entries, until their memory is needed for the next batch. A feed asks each
   * board for a few recent edits, and a pack would have to decompress a whole block for those.
   */
  private WriteBuffer written = new WriteBuffer();

  private @Nullable Batch foundAgain;
  private Runnable fullListener = () -> {};
  private long openBatch;
  private long nextCopyNanos = Long.MIN_VALUE;
  private int imports;
  private boolean hasStarted;
  private boolean isWriting;
  private boolean isFailing;
  private boolean isOpenDue;

  /** Reads no file of the archive, so its size does not delay a start. */
  public Archive(
      ArchiveFolder folder,
      SharedRoom room,
      ArchiveSettings settings,
      Log log,
      Clock clock,
      RandomGenerator random,
      Metrics metrics) {
    this.settings = settings;
    this.log = log;
    this.clock = clock;
    this.copiedBytes =
        metrics.counter(
            "history_copied_bytes_total", "History that was fetched from other servers.");
    this.random = random;
    this.room = room;
    this.record = new LaneRecord(log);
    this.store = new PackStore(folder, settings.blockBytes(), record.lastBatch());
    this.open = new Batch(log, LEDGERS.get(0), this::onInTheWay);
    this.sealed = new Batch(log, LEDGERS.get(1), this::onInTheWay);
    this.foundAgain = new Batch(log, SharedHistory.FOUND_AGAIN, this::onInTheWay);
    this.runningTime = new RunningTime(log, record, clock);
    this.upkeep =
        new Upkeep(
            store,
            room,
            this::noteAges,
            this::surveyItems,
            this::onSurveyed,
            this::onFullChanged,
            settings,
            log,
            clock,
            metrics);
    this.flushTimer = clock.timer(this::flush);
    this.added = metrics.counter("archive_edits_total", "Edits that were added to the history.");
    metrics.gauge(
        "archive_backlog_bytes",
        "History that waits to be written.",
        Metrics.Merge.SUM,
        this::backlogBytes);
    metrics.gauge(
        "archive_failing",
        "1 while it cannot be written.",
        Metrics.Merge.MAX,
        () -> isFailing ? 1 : 0);
  }

  /** Opens the stream that the state of this ledger describes, or else an empty one. */
  public ArchiveStream open(Ledger ledger, ArchiveStream.Owner owner) {
    return new ArchiveStream(this, ledger, owner);
  }

  /**
   * Ends the recovery, after all streams have been opened. The entries of others will be deleted.
   * Until now full batches were written on the caller's thread, which takes no callbacks yet.
   */
  public void start() {
    hasStarted = true;
    upkeep.start();
    holdBackLog();
    if (backlogBytes() > 0) {
      flushTimer.setWithin(settings.flushNanos());
    }
  }

  /** Returns whether the archive cannot be written, and that has come to hold back the log. */
  public boolean isStuck() {
    return isFailing && isBehind();
  }

  /**
   * Returns whether the archives have no share to be cut to, and have taken all of the disk but a
   * reserve. Their owners must then stop making new entries.
   */
  public boolean isFull() {
    return upkeep.isFull();
  }

  /** The listener is called when {@link #isFull} has changed. */
  public void setFullListener(Runnable listener) {
    fullListener = listener;
  }

  /** Returns whether entries that can be done without would neither fill it nor push others out. */
  public boolean hasRoomToSpare() {
    return upkeep.hasRoomToSpare();
  }

  /** Returns how much of their room the archives on this disk take. */
  public int fullPercent() {
    return (int) upkeep.fullPercent();
  }

  /** Returns whether it is full, and the entries that have come since threaten the reserve. */
  boolean isOverrun() {
    return upkeep.isOverrun();
  }

  private void onFullChanged() {
    if (isFull()) {
      LOG.warn(
          "The history has filled the disk. Boards refuse edits unless most of their servers have"
              + " room. Grow the disk, add servers, lower a retention, or purge a board.");
    } else {
      LOG.info("The history has room again.");
    }
    holdBackLog();
    fullListener.run();
  }

  /** Returns whether so much waits that even the messages that are logged already must wait. */
  public boolean isOverfull() {
    return backlogBytes() > settings.backlogBytes();
  }

  /** While nothing can be written, the log may have to carry all that waits. */
  private boolean isBehind() {
    return backlogBytes() > (isFailing ? settings.bufferBytes() : settings.backlogBytes() / 2);
  }

  /** Runs the action, possibly at once, when the open batch has room. */
  public void afterRoom(Runnable action) {
    if (open.buffer().bytes() >= settings.bufferBytes()) {
      roomWaiters.add(action);
    } else {
      action.run();
    }
  }

  /** Returns how much of what it fetches from peers may be under way, before compression. */
  public int copyWindowBytes() {
    return settings.bufferBytes();
  }

  /**
   * Works like {@link #afterRoom} for one who has just fetched so many bytes from a peer. It also
   * waits for the rate of such copies, and for the merges, or small packs would gather without end.
   */
  public void afterCopyRoom(long fetchedBytes, Runnable action) {
    copiedBytes.add(fetchedBytes);
    long nowNanos = clock.nanos();
    nextCopyNanos =
        Math.max(nextCopyNanos, nowNanos - COPY_BURST_NANOS)
            + SECONDS.toNanos(1) * fetchedBytes / settings.copyBytesPerSecond();
    if (nextCopyNanos > nowNanos) {
      clock.timer(() -> afterMerges(action)).setAfter(nextCopyNanos - nowNanos);
    } else {
      afterMerges(action);
    }
  }

  private void afterMerges(Runnable action) {
    if (upkeep.isBehind()) {
      clock.timer(() -> afterMerges(action)).setAfter(COPY_BURST_NANOS);
    } else {
      afterRoom(action);
    }
  }

  /** Compresses consecutive entries, of which there is at least one, on the folder's thread. */
  public void pack(List<Entry> entries, Consumer<byte[]> done) {
    store.submit(() -> Parcel.pack(entries, store.codec()), done, unused -> {});
  }

  /** Undoes a peer's {@link #pack}. It gives no entry unless the parcel has just these. */
  public void unpack(byte[] parcel, long after, int count, Consumer<List<Entry>> done) {
    store.submit(
        () -> {
          try {
            return Parcel.unpack(parcel, after, count, store.codec());
          } catch (MalformedException e) {
            throw new IOException(e);
          }
        },
        done,
        unused -> done.accept(List.of()));
  }

  /** Runs the action, possibly at once, when all entries so far are in synced packs. */
  public void afterWritten(Runnable action) {
    if (!open.buffer().isEmpty()) {
      open.afterWritten(action);
    } else if (!sealed.buffer().isEmpty()) {
      sealed.afterWritten(action);
    } else {
      action.run();
    }
  }

  /** Writes the entries so far soon, for somebody who waits. */
  public void hurry() {
    if (!isFailing) {
      flushTimer.setWithin(settings.flushNanos() / HURRY_FACTOR);
    }
  }

  /** Returns whether the disk, when it was last measured, could spare so many more bytes. */
  public boolean affords(long bytes) {
    return upkeep.room().sparesForGood(bytes);
  }

  /** Lets the archive fill its share however little is free, until {@link #endImport}. */
  public void beginImport() {
    room.setImporting(++imports > 0);
  }

  public void endImport() {
    room.setImporting(--imports > 0);
  }

  /** Looks for expired and missing entries soon. */
  public void surveySoon() {
    upkeep.surveySoon();
  }

  /** Returns the number of the batch that takes new entries. */
  long openBatch() {
    return openBatch;
  }

  boolean isWritten(long batch) {
    return batch < (sealed.buffer().isEmpty() ? openBatch : openBatch - 1);
  }

  boolean hasReadAll() {
    return upkeep.hasReadAll();
  }

  /** Returns for how long processes have run on this lane's log. See {@link RunningTime}. */
  public long runningMillis() {
    return runningTime.millis();
  }

  RunningTime runningTime() {
    return runningTime;
  }

  int format() {
    return log.format();
  }

  long newStreamId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  void register(ArchiveStream stream) {
    streams.add(stream);
    store.setSuccessors(stream.id(), stream.successors());
  }

  void forget(ArchiveStream stream) {
    if (streams.remove(stream)) {
      upkeep.onErased(stream.id());
      store.setSuccessors(stream.id(), Successors.NONE);
    }
  }

  void add(long stream, long ordinal, long millis, byte[] bytes, int offset, int length) {
    WriteBuffer buffer = open.buffer();
    if (buffer.isEmpty()) {
      flushTimer.setWithin(settings.flushNanos());
    }
    buffer.add(stream, ordinal, millis, bytes, offset, length);
    added.increment();
    holdBackLog();
    if (buffer.bytes() >= settings.bufferBytes() && !isFailing) {
      flush();
    }
  }

  /** The reserve of a full disk is not for the results of a survey, which can be found again. */
  boolean mayUseLog() {
    return !log.isDiskFull();
  }

  /** A full disk has a reserve for copying the messages that a checkpoint replaces by these. */
  boolean protect(long stream, Ranges except) {
    if (sealed.protect(stream, except) && open.protect(stream, except)) {
      return true;
    }
    hurry();
    return false;
  }

  private void onInTheWay(Batch batch, long keptBytes) {
    if (isFailing) {
      batch.moveForward(keptBytes);
    } else if (log.isDiskFull()) {
      hurry();
    }
  }

  void read(
      long stream, EntryPage page, long last, Ranges replaced, Runnable done, Runnable failed) {
    var buffered = new TreeMap<Long, Entry>();
    for (Batch batch : List.of(sealed, open)) {
      for (Entry entry : batch.buffer().entriesOf(stream, WriteBuffer.START, page.last(), last)) {
        buffered.put(entry.ordinal(), entry);
      }
    }
    if (page.maySkipNewestPack()) {
      long through = buffered.isEmpty() ? last : buffered.firstKey() - 1;
      List<Entry> recent = written.entriesOf(stream, WriteBuffer.START, page.last(), through);
      if (recent.size() == through - page.last()) {
        recent.forEach(entry -> buffered.put(entry.ordinal(), entry));
      }
    }
    long lastPacked = buffered.isEmpty() ? last : buffered.firstKey() - 1;
    var rest = new EntryPage(lastPacked, last, page.maxBytes());
    buffered.values().forEach(rest::offer);
    store.submit(
        () -> {
          store.read(stream, page, lastPacked, replaced);
          rest.entries().forEach(page::offer);
          return page;
        },
        unused -> done.run(),
        unused -> failed.run());
  }

  void findTime(long stream, long after, long last, long millis, Consumer<TimeBounds> done) {
    store.submit(
        () -> TimeBounds.in(store.packs(), stream, after, last, millis),
        done,
        unused -> done.accept(TimeBounds.UNKNOWN));
  }

  private void noteAges() {
    if (runningTime.store()) {
      noteAgesOf(List.copyOf(streams).iterator());
    }
  }

  /** Streams that began together must all be saved together, which would stop the lane for long. */
  private void noteAgesOf(Iterator<ArchiveStream> left) {
    for (int i = 0; i < AGES_AT_ONCE && left.hasNext(); i++) {
      ArchiveStream stream = left.next();
      if (streams.contains(stream) && mayUseLog()) {
        stream.noteAge();
      }
    }
    if (left.hasNext()) {
      clock.timer(() -> noteAgesOf(left)).setAfter(AGES_PAUSE_NANOS);
    }
  }

  private Map<ArchiveStream, Survey.Item> surveyItems() {
    var items = new LinkedHashMap<ArchiveStream, Survey.Item>();
    for (ArchiveStream stream : streams) {
      Ranges inSealed = Ranges.of(sealed.buffer().entriesOf(stream.id()));
      Ranges inOpen = Ranges.of(open.buffer().entriesOf(stream.id()));
      items.put(stream, stream.toSurvey(inSealed.plus(inOpen)));
    }
    return items;
  }

  /** Only a survey shows which of the entries that an image of the log has given are needed. */
  private void onSurveyed() {
    Batch found = foundAgain;
    foundAgain = null;
    if (found != null && !found.buffer().isEmpty()) {
      List.copyOf(streams).forEach(stream -> stream.takeBack(found.buffer()));
      afterWritten(found::onWritten);
    }
  }

  private long backlogBytes() {
    return open.buffer().bytes() + sealed.buffer().bytes();
  }

  private void holdBackLog() {
    log.holdBack(isBehind(), isStuck() || isFull());
  }

  private void flush() {
    isOpenDue = !open.buffer().isEmpty();
    writeIfDue();
  }

  private void writeIfDue() {
    if (isWriting) {
      return;
    }
    if (isOpenDue && sealed.buffer().isEmpty()) {
      Batch emptied = sealed;
      sealed = open;
      open = emptied;
      written = new WriteBuffer();
      openBatch++;
      isOpenDue = false;
      flushTimer.cancel();
    }
    WriteBuffer buffer = sealed.buffer();
    if (buffer.isEmpty()) {
      return;
    }
    isWriting = true;
    // Full buffers follow each other quickly, so a merge soon compresses them again.
    boolean isBrief =
        buffer.bytes() >= settings.bufferBytes()
            && Merge.takes(buffer.bytes(), settings, upkeep.room());
    PackStore.Job<PackStore.Added> job =
        () -> store.add(buffer, isBrief ? BlockCodec.QUICK_LEVEL : BlockCodec.LEVEL);
    if (hasStarted) {
      store.submit(job, this::onWritten, this::onFailure);
    } else {
      store.attempt(job, this::onWritten, this::onFailure).run();
    }
  }

  private void onWritten(PackStore.Added pack) {
    record.setLastBatch(pack.batch());
    streams.forEach(stream -> stream.onPacked(sealed.buffer(), pack));
    if (isFailing) {
      LOG.info("The history is being written again.");
      isFailing = false;
    }
    WriteBuffer packed = sealed.onWritten();
    written = packed.bytes() < 2L * settings.bufferBytes() ? packed : written;
    holdBackLog();
    isWriting = false;
    writeIfDue();
    tellRoomWaiters();
    if (hasStarted) {
      upkeep.onPackWritten();
    }
  }

  private void onFailure(IOException cause) {
    if (!isFailing) {
      isFailing = true;
      LOG.warn(
          "The history cannot be written, and waits in memory. If that lasts, this server takes no"
              + " more edits: {}",
          cause.getMessage());
    }
    isWriting = false;
    holdBackLog();
    upkeep.onWriteFailed();
    flushTimer.setAfter(settings.upkeepNanos() / 4);
  }

  private void tellRoomWaiters() {
    List<Runnable> due = List.copyOf(roomWaiters);
    roomWaiters.clear();
    due.forEach(this::afterRoom);
  }
}
