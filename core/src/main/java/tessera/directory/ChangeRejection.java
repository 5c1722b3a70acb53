package tessera.directory;

import java.util.Optional;
import tessera.app.Rejection;

/** Why the directory rejects a {@link DirectoryChange}. */
public enum ChangeRejection {
  /** The cluster has no id yet. */
  UNFOUNDED,
  /** The change was made already, or was overtaken by another. */
  STALE,
  /** The board exists with other settings. */
  CONFLICT,
  /** A deleted board had that name. */
  RETIRED,
  /** The servers that the board needs have not registered. */
  UNPLACEABLE,
  /** Too many boards are being founded at the moment. */
  BUSY,
  /** It names no server on record. */
  NO_SUCH_SERVER,
  /** It names no board on record. */
  NO_SUCH_BOARD,
  /** It needs a board's majority, and too many of that board's servers are down. */
  NO_MAJORITY,
  /** The directory holds as much as it may. */
  FULL;

  Optional<Rejection> because(String message) {
    return Optional.of(new Rejection(name(), message));
  }
}
