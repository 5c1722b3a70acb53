package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.base.Address;
import tessera.runtime.Clock;

/**
 * Lets a restarted server be found within a round trip. It can't read what is sent to its earlier
 * incarnation, nor tell who sent it, so it returns the header to where the datagram came from, and
 * the sender starts a handshake. A prompt is only a hint: it ends no session.
 */
final class Prompts {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_PER_PERIOD = 32;

  private final Endpoint endpoint;
  private final Keyring keys;
  private final Peers peers;
  private final Clock clock;
  private long periodEndNanos;
  private int sentInPeriod;

  Prompts(Endpoint endpoint, Keyring keys, Peers peers, Clock clock) {
    this.endpoint = endpoint;
    this.keys = keys;
    this.peers = peers;
    this.clock = clock;
  }

  void onUnknownSession(Address from, byte[] datagram) {
    endpoint.metrics.count(Drop.UNKNOWN_SESSION);
    if (clock.nanos() >= periodEndNanos) {
      periodEndNanos = clock.nanos() + PERIOD_NANOS;
      sentInPeriod = 0;
    }
    if (sentInPeriod < MAX_PER_PERIOD) {
      sentInPeriod++;
      byte[] prompt = Wire.allocate(Wire.PROMPT, Wire.session(datagram), Wire.number(datagram), 0);
      endpoint.reply(from, keys.sign(prompt));
    }
  }

  void onPrompt(byte[] prompt) {
    Link link = peers.findBySession(Wire.session(prompt));
    if (link == null) {
      endpoint.metrics.count(Drop.UNKNOWN_SESSION);
    } else if (!keys.isSigned(prompt)) {
      endpoint.metrics.count(Drop.UNAUTHENTIC);
    } else if (!link.onPrompt(Wire.number(prompt))) {
      endpoint.metrics.count(Drop.REPLAYED);
    }
  }
}
