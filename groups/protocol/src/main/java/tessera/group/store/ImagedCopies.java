package tessera.group.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.group.api.SetAsideCopy.Cause;
import tessera.log.FoundHistories;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.log.SharedHistory;

/** Takes set-aside copies back from an image of the log. Their content never changes. */
final class ImagedCopies {
  private static final Logger LOG = LoggerFactory.getLogger(ImagedCopies.class);

  private record Piece(byte[] bytes, boolean isOfCheckpoint) {}

  private final Log log;
  private final Log image;
  private final FoundHistories histories;
  private final long wallMillis;
  private final SetAsideParts parts;
  private final SetAsideParts imagedParts;
  private final Map<Integer, SetAsideCopy> present = new HashMap<>();
  private final BitSet numbers = new BitSet();

  /** For each group that has been set aside since the image, whether it was declared lost. */
  private final Map<GroupId, Boolean> later = new HashMap<>();

  ImagedCopies(Log log, Log image, FoundHistories histories, long wallMillis) {
    this.histories = histories;
    this.log = log;
    this.image = image;
    this.wallMillis = wallMillis;
    this.parts = new SetAsideParts(log);
    this.imagedParts = new SetAsideParts(image);
    for (SetAsideCopy copy : parts.allCopies()) {
      present.put(copy.number(), copy);
      numbers.set(copy.number());
      if (copy.nowIn(image).isEmpty()) {
        later.merge(copy.group(), copy.cause() == Cause.DECLARED_LOST, Boolean::logicalOr);
      }
    }
  }

  boolean hasLaterCopyOf(GroupId group) {
    return later.containsKey(group);
  }

  boolean hasLaterKeptCopyOf(GroupId group) {
    return later.getOrDefault(group, false);
  }

  /**
   * Mends the copies that are whole in the image and not in the log.
   *
   * @param evenIfGone whether to bring back those that have left no trace, and may have expired
   */
  void takeBack(boolean evenIfGone) {
    for (SetAsideCopy then : SetAsideCopy.allIn(image)) {
      SetAsideCopy now = present.get(then.number());
      if (!imagedParts.isWhole(then)) {
        continue;
      }
      if (now == null || now.wallMillis() != then.wallMillis()) {
        if (evenIfGone) {
          SetAsideCopy copy = now == null ? then : then.numbered(numbers.nextClearBit(1));
          giveHistory(copy.number(), copy.wallMillis(), SharedHistory.ledgerOfCopy(then.number()));
          write(copy, piecesOf(then));
        }
      } else if (!parts.isWhole(now) || (then.wasIntact() && !now.wasIntact())) {
        // Damage can undo an operator's decision either way, so a kept copy stays one.
        SetAsideCopy ruling = now.cause() == Cause.DECLARED_LOST ? now : then;
        write(
            then.withCause(ruling.cause(), ruling.coveringEra(), ruling.hour(), then.wasIntact()),
            piecesOf(then));
      }
    }
  }

  /** Makes a kept copy of a replica's ledger in the image. */
  void addReplica(GroupId group, Ledger source) {
    int number = numbers.nextClearBit(1);
    long bytes = source.contentBytes();
    // A copy that is dated now counts as its group's present replica, and would take its history.
    long madeMillis = wallMillis - 1;
    giveHistory(number, madeMillis, group.number());
    write(
        new SetAsideCopy(
            number, group, "", Cause.DECLARED_LOST, madeMillis, 0, bytes, false, 0, true, 0, ""),
        piecesOf(source));
  }

  private void giveHistory(int number, long copyMillis, int ledgerInImage) {
    histories.addOfCopy(number, copyMillis, image.ledger(Log.Namespace.HISTORY, ledgerInImage));
    histories.save();
  }

  private List<Piece> piecesOf(SetAsideCopy copy) {
    if (copy.parts() == 0) {
      return piecesOf(SetAsideCopy.ledgerOf(copy.number(), image));
    }
    var pieces = new ArrayList<Piece>();
    for (int index = 0; index < copy.parts(); index++) {
      SetAsideParts.Part part = imagedParts.find(copy, index).orElseThrow();
      imagedParts
          .ledgerOf(part)
          .replay(bytes -> pieces.add(new Piece(bytes, part.isOfCheckpoint())), unused -> {});
    }
    return pieces;
  }

  private static List<Piece> piecesOf(Ledger source) {
    return source.extents().stream()
        .map(extent -> new Piece(source.readNow(extent), extent.isOfCheckpoint()))
        .toList();
  }

  /** The number of parts comes first, so that a crash leaves nothing that seems whole. */
  private void write(SetAsideCopy copy, List<Piece> pieces) {
    parts.erase(copy);
    SetAsideCopy divided = copy.dividedInto(pieces.size());
    SetAsideCopy.ledgerOf(copy.number(), log).reduceTo(SetAsideCopies.describe(divided));
    for (int index = 0; index < pieces.size(); index++) {
      parts.put(copy, index, pieces.get(index).bytes(), pieces.get(index).isOfCheckpoint());
    }
    present.put(copy.number(), divided);
    numbers.set(copy.number());
    LOG.warn("Set-aside copy {} can be read again, and is taken back", copy.number());
  }
}
