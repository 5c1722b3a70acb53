package tessera.directory;

import java.util.Optional;
import tessera.app.Rejection;

/** Why the directory rejects a {@link DirectoryChange}. */
public enum ChangeRejection {
  /** The cluster has no id yet. */
  UNFOUNDED,
  /** The change was made already, or was overtaken by another. */
  STALE,
  /** The board exists with other settings, or a server's build lacks a format. */
  CONFLICT,
  /** A deleted board had that name. */
  RETIRED,
  /** The servers that the board needs have not registered. */
  UNPLACEABLE,
  /**
   * The request may succeed later: too many boards are being founded, this board is being founded
   * or deleted, or the directory is recovering.
   */
  BUSY,
  /** The change names an unknown server. */
  NO_SUCH_SERVER,
  /** The change names an unknown board. */
  NO_SUCH_BOARD,
  /** The change needs a majority of a board's replicas, and too many of them are down. */
  NO_MAJORITY,
  /** The directory has reached one of its size limits. */
  FULL,
  /** A later order has set the same thing otherwise. */
  OVERTAKEN,
  /** It is not known what has been set since the order's revision. */
  EXPIRED;

  Optional<Rejection> because(String message) {
    return Optional.of(new Rejection(name(), message));
  }
}
