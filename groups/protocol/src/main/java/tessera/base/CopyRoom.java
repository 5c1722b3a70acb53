package tessera.base;

/**
 * The heap that all lanes of a server have for passing copies of large states. One copy may be
 * larger than any fixed part of the heap, so each is charged here for as long as it exists.
 */
public interface CopyRoom {
  /** For a process that keeps no account of its heap. */
  CopyRoom UNLIMITED = purpose -> Claim.UNCOUNTED;

  /**
   * What copies are made for.
   *
   * @param overdrafts how many such copies of the whole server may go on when the room is used up.
   *     With at least one, a copy waits only for others of its kind, so purposes cannot deadlock
   * @param isRationed whether all such purposes together get only a part of the room. That is for
   *     the copies which clients can ask for in any number, and which would leave none for the rest
   */
  record Purpose(String name, int overdrafts, boolean isRationed) {
    public Purpose(String name, int overdrafts) {
      this(name, overdrafts, false);
    }

    /** Returns a purpose that serves the readers and watchers of single boards. */
    public static Purpose rationed(String name) {
      return new Purpose(name, 1, true);
    }
  }

  /** Returns a claim that holds nothing yet. */
  Claim claim(Purpose purpose);

  /** The room of one copy. */
  interface Claim {
    Claim UNCOUNTED =
        new Claim() {
          @Override
          public boolean tryHold(long bytes) {
            return true;
          }

          @Override
          public void hold(long bytes) {}
        };

    /** Holds so much in all, by an overdraft if need be, or else changes nothing. */
    boolean tryHold(long bytes);

    /** Holds so much in all, whether or not there is room, and gives up any overdraft. */
    void hold(long bytes);

    /** Counts a copy that cannot wait, and returns whether it had room or an overdraft. */
    default boolean holdAnyway(long bytes) {
      boolean fits = tryHold(bytes);
      if (!fits || bytes == 0) {
        hold(bytes);
      }
      return fits;
    }

    default void release() {
      hold(0);
    }
  }
}
