package tessera.directory;

import java.util.Optional;
import tessera.app.Rejection;
import tessera.group.api.GroupId;

/**
 * The group numbers of a directory that was founded on one seed. That seed is a quorum by itself on
 * any old copy of its disk, and its boards must not share a number with the real directory's.
 *
 * <p>So each later process of the seed skips a random count of numbers before it gives one out, and
 * stays in the lower half of the era's range. Once the directory has grown, it goes on in the upper
 * half. A group that an old disk made is then an orphan, even to a server that has only an excerpt.
 */
public record SeedNumbers(Directory directory) {
  private static final int UPPER_HALF = 1 << (Era.GROUP_BITS - 1);

  /** A skip takes at most one of this many shares of what is left of the lower half. */
  private static final int SHARES = 32;

  /** Whether the change may give out a group number. */
  public static boolean areUsedBy(DirectoryChange change) {
    return change instanceof DirectoryChange.CreateBoard
        || change instanceof DirectoryChange.Refound
        || change instanceof DirectoryChange.Redirect;
  }

  /** Whether the directory has grown, and has yet to skip to the upper half. */
  public boolean areOutgrown() {
    return isFoundedAlone() && directory.roster().size() > 1 && directory.nextGroup() < UPPER_HALF;
  }

  /** Whether the grown directory has no record of a group whose number a sole seed may give out. */
  public boolean isStray(GroupId group) {
    return isFoundedAlone()
        && group.number() < UPPER_HALF
        && (directory.nextGroup() >= UPPER_HALF || areOutgrown())
        && directory.isOrphan(group)
        && !directory.wasDeleted(group);
  }

  Optional<Rejection> skip(int draw) {
    int left = UPPER_HALF - directory.nextGroup();
    if (!isFoundedAlone() || left <= 0) {
      return ChangeRejection.STALE.because("no sole seed gives out these numbers");
    }
    directory.skipGroups(areOutgrown() ? left : Math.floorMod(draw, left / SHARES + 1));
    return Optional.empty();
  }

  private boolean isFoundedAlone() {
    BoardEntry own = directory.boardOf(DirectoryApp.GROUP);
    return own != null && own.settings().replicas() == 1;
  }
}
