package tessera.server.gateway.connection;

/**
 * The memory of one request, which is charged for as long as anything refers to the request. That
 * may be long after its deadline, and after its client has hung up. The event loop owns it.
 */
public final class RequestCharge {
  /** The memory that the service uses to track a request, excluding its text. */
  public static final int OVERHEAD_BYTES = 512;

  private final ConnectionMemoryBudget.Account inFlight;
  private final String subject;
  private long bytes;
  private int holders;

  public RequestCharge(ConnectionMemoryBudget.Account inFlight, String subject, long textBytes) {
    this.inFlight = inFlight;
    this.subject = subject;
    this.bytes = textBytes + OVERHEAD_BYTES;
  }

  /** Adds a holder, who must release the charge once. Returns false if there is no room for it. */
  public boolean tryHold() {
    if (holders == 0) {
      if (!inFlight.hasRoomFor(bytes, subject)) {
        return false;
      }
      inFlight.charge(bytes);
    }
    holders++;
    return true;
  }

  /** Counts more memory until the last holder has released it, or returns false. */
  public boolean tryAdd(long more) {
    if (holders == 0 || !(inFlight.isWithinAllowance(more) || inFlight.isRoomLeftByOthers())) {
      return false;
    }
    inFlight.charge(more);
    bytes += more;
    return true;
  }

  /** Returns whether less than half of the budget is taken. */
  public boolean isRoomAmple() {
    return inFlight.isHalfEmpty(Integer.MAX_VALUE);
  }

  public void release() {
    if (--holders == 0) {
      inFlight.release(bytes);
    }
  }
}
