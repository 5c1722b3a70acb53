package tessera.link;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links.Protocol;
import tessera.link.Links.Receiver;

/** Dispatches messages, signals and session events to the layers above the links. */
final class LinkListeners {
  private final @Nullable Receiver[] receivers = new Receiver[StreamKey.PROTOCOLS];
  private final Counter malformed;
  private @Nullable SignalHandler signals;

  LinkListeners(Counter malformed) {
    this.malformed = malformed;
  }

  void register(Protocol protocol, Receiver receiver) {
    invariant(receivers[protocol.ordinal()] == null, "a protocol has one receiver");
    receivers[protocol.ordinal()] = receiver;
  }

  void register(SignalHandler signals) {
    invariant(this.signals == null, "signals have one user");
    this.signals = signals;
  }

  void onSession(Member peer) {
    if (signals != null) {
      signals.onSession(peer);
    }
    for (Receiver receiver : receivers) {
      if (receiver != null) {
        receiver.onSession(peer);
      }
    }
  }

  void onDormant(ServerId peer) {
    if (signals != null) {
      signals.onDormant(peer);
    }
    for (Receiver receiver : receivers) {
      if (receiver != null) {
        receiver.onDormant(peer);
      }
    }
  }

  void onMessage(Member from, StreamFrame message) {
    Receiver receiver = receivers[StreamKey.protocolOrdinal(message.stream())];
    if (receiver == null) {
      malformed.increment();
      return;
    }
    try {
      receiver.onMessage(
          from,
          StreamKey.stream(message.stream()),
          new Decoder(message.bytes(), message.offset(), message.length()));
    } catch (MalformedException e) {
      malformed.increment();
    }
  }

  byte[] composeSignal(Member peer) {
    byte[] signal = requireNonNull(signals, "nobody is registered for signals").compose(peer);
    invariant(signal.length <= SignalHandler.MAX_SIGNAL_BYTES, "a signal is small");
    return signal;
  }

  /** Without a failure detector, the link cannot tell, and assumes that somebody is waiting. */
  boolean isMonitoring(ServerId peer) {
    return signals == null || signals.isMonitoring(peer);
  }

  void onHeard(ServerId peer) {
    if (signals != null) {
      signals.onHeard(peer);
    }
  }

  void onSignal(Member from, byte[] signal) {
    if (signals == null) {
      return;
    }
    try {
      signals.onSignal(from, signal);
    } catch (MalformedException e) {
      malformed.increment();
    }
  }
}
