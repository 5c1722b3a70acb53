package tessera.directory;

import java.util.Optional;
import tessera.app.Rejection;

/** Why the directory rejects a {@link Change}. */
public enum Objection {
  /** The cluster has no id yet. */
  UNFOUNDED,
  /** The change was made already, or was overtaken by another. */
  STALE,
  /** The board exists with other settings. */
  CONFLICT,
  /** The servers that the board needs have not registered. */
  UNPLACEABLE,
  /** Too many boards are being founded at the moment. */
  BUSY,
  /** The directory holds as much as it may. */
  FULL;

  Optional<Rejection> because(String message) {
    return Optional.of(new Rejection(name(), message));
  }
}
