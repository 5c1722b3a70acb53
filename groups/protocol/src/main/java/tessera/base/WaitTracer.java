package tessera.base;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the code that receives an outcome what that outcome waited for. A delivery or a peer's
 * answer runs its callbacks at once, so the layer that ends a wait describes it here for the length
 * of that call, and the layers in between need not pass anything on. No decision depends on it.
 */
public final class WaitTracer {
  /** The stamp of a step that has not happened. */
  public static final long NOT_YET = Long.MIN_VALUE;

  /** The times at which one of this server's own multicasts passed each step. */
  public static class Steps {
    public long sentNanos = NOT_YET;
    public long loggedNanos = NOT_YET;

    /** A majority of other members can make it safe before this server's own disk has it. */
    public long syncedNanos = NOT_YET;

    public long safeNanos = NOT_YET;

    /** The sequencer at the time of {@link #loggedNanos}, or null if that was this server. */
    public @Nullable ServerId sequencer;

    /** The member whose report made it safe, or null if this server's own sync did. */
    public @Nullable ServerId lastMember;

    /** Whether it had to wait for a new view, in which case its other times mean little. */
    public boolean spansViews;
  }

  private LongSupplier time = () -> 0;
  private @Nullable Steps delivered;
  private @Nullable ServerId answerer;

  /** Supplies a time that also runs within a turn. Until then every stamp is 0. */
  public void setTime(LongSupplier nanos) {
    time = nanos;
  }

  public long nanos() {
    return time.getAsLong();
  }

  /** Returns the steps of the own multicast that is being delivered, if one is. */
  public @Nullable Steps delivered() {
    return delivered;
  }

  public void setDelivered(@Nullable Steps steps) {
    delivered = steps;
  }

  /** Returns the server whose answer to a forwarded request is being handled, if one is. */
  public @Nullable ServerId answerer() {
    return answerer;
  }

  public void setAnswerer(@Nullable ServerId server) {
    answerer = server;
  }
}
