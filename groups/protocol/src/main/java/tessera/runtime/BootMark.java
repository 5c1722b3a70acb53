package tessera.runtime;

/**
 * Says which process last wrote a log on this machine, and how far it got. The mark is in the
 * machine's memory: it outlives a process, is lost with the power, and is part of no copy of the
 * disk. One process at a time has it.
 */
public interface BootMark {
  long NOWHERE = 0;

  /** Returns a stand-in for a place that has no such memory. */
  static BootMark forgetful(long place) {
    return forgetful(place, place);
  }

  static BootMark forgetful(long place, long placeByName) {
    return new BootMark() {
      @Override
      public long place() {
        return place;
      }

      @Override
      public long placeByName() {
        return placeByName;
      }

      @Override
      public long writer() {
        return 0;
      }

      @Override
      public long batch() {
        return 0;
      }

      @Override
      public void set(long writer, long batch) {}
    };
  }

  /** Identifies the machine and the folder. It is the same after a reboot. */
  long place();

  /** Returns the place of format 11, which machines with the same names have in common. */
  default long placeByName() {
    return place();
  }

  /** Returns the incarnation of the process that last set the mark, or 0. */
  long writer();

  /** Returns the serial number of the last batch that it knew to be synced. */
  long batch();

  /** If the process dies meanwhile, the former writer is never left with the new batch. */
  void set(long writer, long batch);
}
