package tessera.board;

import tessera.base.Formats;
import tessera.board.machine.BoardMessage;
import tessera.group.api.Group;

/**
 * Judges a replica by its log. What it has delivered says too little: a replica that restarts alone
 * never delivers its last entries, although they may have been confirmed. A deferred entry shows
 * neither in the state nor among the undelivered ones, so each judgement delivers those first.
 */
public final class LoggedEdits {
  /** Stands for the era of a replica that has nothing to lose. */
  public static final int NO_ERA = -1;

  private LoggedEdits() {}

  /** Whether the log may have an edit, or a share of one. */
  public static boolean mayBeIn(Board replica) {
    replica.group().deliverDeferred();
    return replica.hasAppliedEdits()
        || replica.isUnopened()
        || !replica.pending().isEmpty()
        || replica.group().hasUndelivered(bytes -> bytes == null || !isOfFounding(bytes));
  }

  /**
   * Returns the era of the replica's log, or {@link #NO_ERA} if that has no edit, or has the seal
   * with which a deletion ends all edits before it.
   */
  public static int unsealedEraOf(Board replica) {
    Group group = replica.group();
    boolean isSealed =
        hasSafeSeal(replica)
            || group.hasUndelivered(
                bytes -> bytes != null && BoardMessage.read(bytes) instanceof BoardMessage.Seal);
    return mayBeIn(replica) && !isSealed ? group.logEra() : NO_ERA;
  }

  /** Returns the time of the latest change by a client that the log shows, or 0. */
  public static long changeMillisOf(Board replica) {
    replica.group().deliverDeferred();
    long[] latest = {replica.isCreated() ? replica.machine().changeMillis() : 0};
    replica
        .group()
        .hasUndelivered(
            bytes -> {
              long millis = bytes == null ? 0 : BoardMessage.read(bytes).changeMillis();
              latest[0] = millis == 0 ? latest[0] : millis;
              return false;
            });
    return latest[0];
  }

  /** Whether the board was not restored from a backup, or has been changed since. */
  public static boolean isChangedSinceRestore(Board replica) {
    return changeMillisOf(replica) != 0
        || (replica.isCreated()
            && replica.machine().content().timeMillis() >= replica.machine().restoreMillis()
            && !hasNoUndatedChange(replica));
  }

  /** A read as of a time advances a board's time too, so that counts only for want of a date. */
  private static boolean hasNoUndatedChange(Board replica) {
    return replica.machine().format() >= Formats.DATED_CHANGES
        && replica.machine().restoreMillis() != 0
        && replica.editHistory().isAsRestored();
  }

  /** Whether the replica knows that its group has ordered the seal. */
  public static boolean hasSafeSeal(Board replica) {
    replica.group().deliverDeferred();
    return replica.isSealed();
  }

  private static boolean isOfFounding(byte[] bytes) {
    return BoardMessage.read(bytes) instanceof BoardMessage.Create;
  }
}
