package tessera.link;

import tessera.base.Member;
import tessera.base.ServerId;

/**
 * Produces and consumes signals, which are small, unreliable messages such as heartbeats. A signal
 * is never retransmitted, and waits neither for other traffic nor for the congestion window.
 */
public interface SignalHandler {
  int MAX_SIGNAL_BYTES = 56;

  /** Called when a session with {@code peer} begins, before any of its signals. */
  void onSession(Member peer);

  /** Called when the session has been idle, so that state for the peer can be freed. */
  default void onDormant(ServerId peer) {}

  /** Builds a requested signal. It is called at the moment that the signal's datagram is sent. */
  byte[] compose(Member peer);

  /** Called for every authentic datagram, after any signal in it. */
  default void onHeard(ServerId peer) {}

  /**
   * Returns whether either end monitors the other. If neither does, the link is in no hurry to find
   * out whether a silent peer is back.
   */
  boolean isMonitoring(ServerId peer);

  /** Signals arrive at most once, in any order. */
  void onSignal(Member from, byte[] signal);
}
