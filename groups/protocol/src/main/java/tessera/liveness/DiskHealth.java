package tessera.liveness;

/** What the failure detector needs to know of this server's disk. */
public interface DiskHealth {
  /** How long the oldest write in flight has taken; zero if there is none. */
  long pendingForNanos();

  boolean hasRoom();
}
