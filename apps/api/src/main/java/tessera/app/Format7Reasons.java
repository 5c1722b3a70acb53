package tessera.app;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * A built-in state that now says {@link Rejection#HELD} to some edits that it rejected for another
 * reason in disk format 7. A replay of such a log must give each edit its first outcome. A user's
 * app has no need of this, because a changed jar is another app.
 */
public interface Format7Reasons {
  /**
   * Returns the former rejection of an edit that has just been rejected as held. It changes
   * nothing.
   *
   * @param seq the one that {@link State#apply} was given, or none if the edit was to be held
   */
  Optional<Rejection> rejectionInFormat7(byte[] opsJson, OptionalLong seq);
}
