package tessera.migration;

import java.util.Optional;
import java.util.OptionalLong;
import tessera.app.Format7Hash;
import tessera.app.Format7Reasons;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * The rules that decide an edit, chosen by the format in which it was logged. Old rules cannot be
 * translated into present ones, since replicas that applied the edit long ago have their outcome.
 */
public enum ReplayRules {
  /** As {@link #FORMAT_7}, with a {@link RisingFloor} in place of tombstones. */
  FORMAT_6,
  /** Apps had other hashes and reasons. */
  FORMAT_7,
  PRESENT;

  /** Stands for all later formats too. Their rules for an edit began before format 10 did. */
  public static final int PRESENT_FORMAT = 9;

  public static ReplayRules of(int format) {
    return format >= PRESENT_FORMAT ? PRESENT : format == 6 ? FORMAT_6 : FORMAT_7;
  }

  /** Checks a state against the hash in a backup, which any release may have made. */
  public static boolean hasHashOfAnyFormat(State state, StateHash hash) {
    return Format7Hash.matches(state, hash);
  }

  public boolean hasRisingFloor() {
    return this == FORMAT_6;
  }

  /** Whether an edit whose time is closed to all clients is refused, instead of expiring. */
  public boolean refusesClosedTimes() {
    return this == PRESENT;
  }

  /** Returns the state's hash. That of an old format may take as long as writing the state. */
  public StateHash hashOf(State state) {
    return this == PRESENT ? state.hash() : Format7Hash.of(state);
  }

  /**
   * Returns what the app said in place of a rejection with this reason, if that was different.
   *
   * @param seq the one that the edit would get, or none for a part of a multi-board edit
   */
  public Optional<Rejection> insteadOf(
      String reason, State state, byte[] opsJson, OptionalLong seq) {
    return this != PRESENT
            && reason.equals(Rejection.HELD)
            && state instanceof Format7Reasons former
        ? former.rejectionInFormat7(opsJson, seq)
        : Optional.empty();
  }
}
