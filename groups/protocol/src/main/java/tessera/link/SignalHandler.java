package tessera.link;

import tessera.base.Member;
import tessera.base.ServerId;

/**
 * The user of signals: small, unreliable notes such as heartbeats. A signal is never repaired, and
 * waits neither for other traffic nor for the congestion window.
 */
public interface SignalHandler {
  int MAX_SIGNAL_BYTES = 48;

  /** A session with {@code peer} has begun, before any of its signals. */
  void onSession(Member peer);

  /** The session has been idle, so what is kept for the peer may go. */
  default void onDormant(ServerId peer) {}

  /** The signal that was asked for, composed at the moment that its datagram leaves. */
  byte[] compose(Member peer);

  /** Signals arrive at most once, in any order. */
  void onSignal(Member from, byte[] signal);
}
