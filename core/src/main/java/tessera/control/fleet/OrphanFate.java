package tessera.control.fleet;

import tessera.board.LoggedEdits;
import tessera.directory.Directory;
import tessera.directory.SeedNumbers;
import tessera.group.api.GroupId;

/**
 * What becomes of a replica whose group is {@linkplain Directory#isOrphan no longer listed}. Its
 * server acts on this, and an adoption announces it.
 *
 * <p>The directory's word alone ends no edit. A side that it has not heard from may have edited a
 * board that was deleted here, or a group that was abandoned here.
 */
public enum OrphanFate {
  /** The board was written off, and is listed again. */
  RETURNS,
  /** The replica becomes a kept copy. */
  IS_KEPT,
  /** The replica is set aside, and expires. */
  EXPIRES;

  /** Judges a replica with that {@linkplain LoggedEdits#unsealedEraOf unsealed era}. */
  public static OrphanFate of(GroupId group, int unsealedEra, Directory directory) {
    if (directory.isWrittenOff(group)) {
      return RETURNS;
    }
    boolean isOver = unsealedEra == LoggedEdits.NO_ERA || directory.wasSealedIn(group, unsealedEra);
    return isOver && !new SeedNumbers(directory).isStray(group) ? EXPIRES : IS_KEPT;
  }
}
