package tessera.group.store;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.group.api.GroupId;
import tessera.log.FoundHistories;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.log.LogImage;
import tessera.log.SegmentedLog;
import tessera.log.SharedHistory;
import tessera.log.UnreadableLogException;

/**
 * Takes back, at a start, what earlier processes could not read and nobody has replaced. See {@link
 * tessera.runtime.LogImages}. A crash may interrupt it anywhere, since the images go last.
 */
public final class ImageRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ImageRecovery.class);

  private final SegmentedLog log;
  private final long wallMillis;

  public ImageRecovery(SegmentedLog log, long wallMillis) {
    this.log = log;
    this.wallMillis = wallMillis;
  }

  /**
   * Goes through the images, newest first.
   *
   * @param others takes from an image what is not of a group
   */
  public void takeBack(List<LogImage> images, Consumer<Log> others) {
    // They go together, since each shows what is out of date in the one before it.
    boolean isLastLook = images.stream().allMatch(LogImage::isFullyRead);
    boolean isDone = isLastLook;
    for (int i = 0; i < images.size(); i++) {
      isDone &= takeBack(images.subList(0, i + 1), isLastLook, others);
    }
    if (isDone) {
      for (int i = images.size() - 1; i >= 0; i--) {
        log.removeImage(images.get(i));
      }
    }
  }

  /** Takes from the last of these images. Returns false if a read has failed. */
  private boolean takeBack(List<LogImage> images, boolean isLastLook, Consumer<Log> others) {
    LogImage image = images.get(images.size() - 1);
    List<LogImage> later = images.subList(0, images.size() - 1);
    SegmentedLog source = image.log();
    if (source == null) {
      return true;
    }
    try {
      others.accept(source);
      var histories = new FoundHistories(log);
      var copies = new ImagedCopies(log, source, histories, wallMillis);
      copies.takeBack(isLastLook);
      takeBackTombstones(source);
      var replicas = new ImagedReplicas(log, source, isLastLook, copies, histories);
      for (int number : source.ledgers(Log.Namespace.GROUP)) {
        var id = new GroupId(number);
        if (hasIntact(image, id)
            && later.stream().noneMatch(other -> supersedes(other, source, id))) {
          replicas.takeBack(
              id,
              IntStream.range(0, later.size())
                  .allMatch(i -> continues(images.get(i), images.get(i + 1), id)),
              image.givenUp().contains(number));
        }
      }
      for (int number : source.ledgers(Log.Namespace.GROUP)) {
        replicas.offerHistory(new GroupId(number));
      }
      SharedHistory.takeBack(log, source, histories);
      histories.save();
      return true;
    } catch (UnreadableLogException | UncheckedIOException e) {
      LOG.warn("An image of the log cannot be read yet: {}", e.getMessage());
      return false;
    }
  }

  private static boolean hasIntact(LogImage image, GroupId id) {
    return image.log() != null && ImagedReplicas.isIntact(id, image.log());
  }

  /** A replica that is intact only by an accepted loss has not made up for what it had lacked. */
  private static boolean supersedes(LogImage later, Log earlier, GroupId id) {
    SegmentedLog log = later.log();
    return log != null
        && ImagedReplicas.isIntact(id, log)
        && ImagedReplicas.isOfSameChain(id, log, earlier);
  }

  /** Returns whether an image has all that a replica has logged since an earlier one. */
  private static boolean continues(LogImage later, LogImage earlier, GroupId id) {
    return later.log() != null
        && !later.log().mayLackChangesAfter(earlier, Log.Namespace.GROUP, id.number());
  }

  private void takeBackTombstones(Log source) {
    for (int number : source.ledgers(Log.Namespace.TOMBSTONE)) {
      byte[] state = source.ledger(Log.Namespace.TOMBSTONE, number).state();
      Ledger target = log.ledger(Log.Namespace.TOMBSTONE, number);
      if (state != null && target.wasDamaged() && target.state() == null) {
        target.putState(state);
      }
    }
  }
}
