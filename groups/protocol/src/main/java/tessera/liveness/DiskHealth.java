package tessera.liveness;

/** What the failure detector needs to know of this server's disk. */
public interface DiskHealth {
  /** Returns how long the oldest write in flight has taken, or zero if there is none. */
  long pendingForNanos();

  boolean hasRoom();
}
