package tessera.log;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.runtime.Disk;
import tessera.runtime.LogImages.Bounds;
import tessera.runtime.UnwritableDisk;

/**
 * What can be read now of one of the {@link tessera.runtime.LogImages}.
 *
 * @param log has the ledgers as they were, but for those that it calls damaged. Changes to it stay
 *     in memory. It is null if the image lacks its end, so that any ledger may be out of date
 * @param isFullyRead whether no read has failed, so that no later start can find more
 * @param givenUp the groups that are undamaged only because an operator has given up a last write
 */
public record LogImage(
    Bounds bounds, @Nullable SegmentedLog log, boolean isFullyRead, Set<Integer> givenUp) {
  private static final Logger LOG = LoggerFactory.getLogger(LogImage.class);

  static LogImage read(Disk disk, Bounds bounds, long salt, Function<Disk, SegmentedLog> recover) {
    try {
      var segments = new CutOff(disk.images().open(bounds), endOf(bounds));
      SegmentedLog log = recover.apply(segments);
      boolean isOwn = log.salt() == salt;
      return new LogImage(
          bounds,
          isOwn && log.syncedBatch() + 1 >= bounds.batches() ? log : null,
          !log.hasBadFront()
              && segments.segments().stream()
                  .allMatch(each -> isOwn && segments.unreadableSectors(each).isEmpty()),
          Set.of());
    } catch (UnreadableLogException | UncheckedIOException e) {
      LOG.warn("An image of the log cannot be read yet: {}", e.getMessage());
      return new LogImage(bounds, null, false, Set.of());
    }
  }

  /** Takes the same image as it reads without its last write. */
  LogImage givingUp(LogImage shortened) {
    if (shortened.log == null) {
      return shortened;
    }
    var groups = new HashSet<>(shortened.log.ledgers(Log.Namespace.GROUP));
    groups.removeIf(it -> log != null && !log.ledger(Log.Namespace.GROUP, it).wasDamaged());
    return new LogImage(bounds, shortened.log, shortened.isFullyRead, groups);
  }

  /**
   * Returns whether the image goes on in the front log, which then stays closed. That is so if
   * recovery has found the log's end lost, and has therefore left its segment.
   */
  static boolean includesFront(Bounds bounds) {
    return bounds.endOffset() == 0;
  }

  static long endOf(Bounds bounds) {
    return LogOffset.of(bounds.endSegment(), bounds.endOffset());
  }

  /** Shows zeros from a position on, where the log has written since. */
  private record CutOff(Disk disk, long end) implements UnwritableDisk {
    @Override
    public int sectorBytes() {
      return disk.sectorBytes();
    }

    @Override
    public List<Long> segments() {
      return disk.segments();
    }

    @Override
    public int sizeOf(long segment) {
      return disk.sizeOf(segment);
    }

    @Override
    public byte[] readNow(long segment, int offset, int length) {
      byte[] bytes = disk.readNow(segment, offset, length);
      long shown = Math.max(0, Math.min(length, end - LogOffset.of(segment, offset)));
      Arrays.fill(bytes, (int) shown, length, (byte) 0);
      return bytes;
    }

    @Override
    public List<Integer> unreadableSectors(long segment) {
      return disk.unreadableSectors(segment).stream()
          .filter(sector -> LogOffset.of(segment, sector) < end)
          .toList();
    }
  }
}
