package tessera.server.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;
import tessera.runtime.Clock;
import tessera.server.audit.AuditLog.Cursor;
import tessera.server.audit.AuditLog.Page;

/**
 * Gives the protocol thread access to the {@link JournalFiles} without blocking it. An operation
 * that fails, as on a full disk, is repeated until it succeeds.
 */
final class JournalStore {
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private static final long RECHECK_NANOS = SECONDS.toNanos(30);

  /** How long peers have to mend a damaged line, before the lines after it are salvaged. */
  private static final long MENDING_NANOS = SECONDS.toNanos(10);

  private record Found(boolean isComplete, Map<Long, Long> lengths) {}

  private interface Operation<T> {
    T perform() throws IOException;
  }

  private final JournalFiles files;
  private final Executor fileThread;
  private final Executor protocolThread;
  private final Clock clock;
  private final Map<Long, Long> lengths = new HashMap<>();

  private Map<Long, Long> damage = Map.of();

  /** The length that each damaged journal had when it was last salvaged. */
  private final Map<Long, Long> salvaged = new HashMap<>();

  private boolean isSalvaging;
  private Runnable salvageListener = () -> {};
  private LongConsumer damageListener = journal -> {};

  /** Owned by the files' thread. */
  private final Set<Long> reportedUnreadable = new HashSet<>();

  /** How many operations have failed, and have not succeeded since. */
  private int failing;

  /** How much of the reserve was in use after the latest operation. */
  private int reservedBytes;

  private boolean isEmptyingReserve;
  private boolean hasReadAll;

  JournalStore(JournalFiles files, Executor fileThread, Executor protocolThread, Clock clock) {
    this.files = files;
    this.fileThread = fileThread;
    this.protocolThread = protocolThread;
    this.clock = clock;
    files.onShortened(() -> protocolThread.execute(() -> run(() -> true, false, unused -> {})));
  }

  /** Learns which journals earlier runs have left, and again later while some cannot be read. */
  void open(Runnable done) {
    run(
        () -> new Found(files.checkAgain(), Map.copyOf(files.lengths())),
        false,
        found -> {
          found.lengths.forEach(this::noteLength);
          hasReadAll = found.isComplete;
          if (!found.isComplete) {
            clock.timer(() -> open(done)).setAfter(RECHECK_NANOS);
          }
          done.run();
        });
  }

  /** Returns whether {@link #journals} has all that are on the disk. */
  boolean hasReadAll() {
    return hasReadAll;
  }

  Set<Long> journals() {
    return lengths.keySet();
  }

  /** Returns how many bytes of a journal are synced here, before any damage. */
  long lengthOf(long journal) {
    return damage.getOrDefault(journal, lengths.getOrDefault(journal, 0L));
  }

  /** Sets the listener that is told of each journal that damage has made shorter. */
  void onDamage(LongConsumer listener) {
    damageListener = listener;
  }

  private void noteDamage(Map<Long, Long> found) {
    Map<Long, Long> known = damage;
    damage = found;
    found.keySet().stream()
        .filter(
            journal ->
                found.getOrDefault(journal, 0L) < known.getOrDefault(journal, Long.MAX_VALUE))
        .sorted()
        .forEach(
            journal -> {
              salvaged.remove(journal);
              damageListener.accept(journal);
            });
  }

  /** Returns whether there may be sound records behind damage, which cannot be passed on yet. */
  boolean hasStrandedRecords() {
    return !stranded().isEmpty();
  }

  private Map<Long, Long> stranded() {
    var stranded = new HashMap<Long, Long>();
    for (long journal : damage.keySet()) {
      long length = lengths.getOrDefault(journal, 0L);
      if (salvaged.getOrDefault(journal, 0L) < length) {
        stranded.put(journal, length);
      }
    }
    return stranded;
  }

  /** Sets the listener that is told when stranded records have been put into new journals. */
  void onSalvaged(Runnable listener) {
    salvageListener = listener;
  }

  private void salvageLater() {
    if (!isSalvaging && hasStrandedRecords()) {
      isSalvaging = true;
      clock.timer(this::salvage).setAfter(MENDING_NANOS);
    }
  }

  private void salvage() {
    Map<Long, Long> stranded = stranded();
    run(
        () -> {
          for (long journal : stranded.keySet()) {
            files.salvage(journal);
          }
          return Map.copyOf(files.lengths());
        },
        false,
        found -> {
          found.forEach(this::noteLength);
          salvaged.putAll(stranded);
          isSalvaging = false;
          salvageListener.run();
        });
  }

  void append(long journal, long offset, byte[] bytes, boolean isOwn, Runnable synced) {
    run(
        () -> files.append(journal, offset, bytes, isOwn),
        false,
        length -> {
          noteLength(journal, length);
          synced.run();
        });
  }

  /** Is tried only once, since a peer gets nothing else while it waits for this. */
  void read(long journal, long offset, int maxBytes, Consumer<byte[]> done, Runnable failed) {
    run(
        () -> tryToRead(journal, offset, maxBytes),
        false,
        bytes -> bytes.ifPresentOrElse(done, failed));
  }

  private Optional<byte[]> tryToRead(long journal, long offset, int maxBytes) {
    try {
      return Optional.of(files.read(journal, offset, maxBytes));
    } catch (IOException e) {
      if (reportedUnreadable.add(journal)) {
        LoggerFactory.getLogger("Audit")
            .error("A file of the audit log is not copied until it can be read: {}", e.toString());
      }
      return Optional.empty();
    }
  }

  void page(Cursor from, Consumer<Page> done) {
    run(() -> files.page(from), false, done);
  }

  boolean isDiskFull() {
    return reservedBytes > 0;
  }

  /** Returns whether the disk is full, and half of the reserve is in use too. */
  boolean isShortOfRoom() {
    return reservedBytes >= JournalReserve.BYTES / 2;
  }

  private void emptyReserve() {
    if (reservedBytes > 0 && !isEmptyingReserve) {
      isEmptyingReserve = true;
      run(
          () -> {
            files.emptyReserve();
            return true;
          },
          false,
          unused -> isEmptyingReserve = false);
    }
  }

  private void noteLength(long journal, long length) {
    if (length > 0) {
      lengths.merge(journal, length, Math::max);
    }
  }

  private <T> void run(Operation<T> operation, boolean isRetry, Consumer<T> done) {
    fileThread.execute(
        () -> {
          try {
            T result = operation.perform();
            int reserved = files.reservedBytes();
            Map<Long, Long> damaged = files.damage();
            protocolThread.execute(
                () -> {
                  failing -= isRetry ? 1 : 0;
                  reservedBytes = reserved;
                  noteDamage(damaged);
                  done.accept(result);
                  emptyReserve();
                  salvageLater();
                });
          } catch (IOException e) {
            protocolThread.execute(
                () -> {
                  if (!isRetry && failing++ == 0) {
                    LoggerFactory.getLogger("Audit")
                        .error(
                            "The audit log cannot use this disk, and will keep trying: {}",
                            e.toString());
                  }
                  clock.timer(() -> run(operation, true, done)).setAfter(RETRY_NANOS);
                });
          }
        });
  }
}
