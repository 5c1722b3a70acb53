package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.base.Address;
import tessera.runtime.Clock;

/**
 * Lets peers discover a restarted server within one round trip, much like QUIC's stateless reset.
 * The server can neither decrypt a datagram sent to its earlier incarnation nor identify the
 * sender. It therefore returns the header to the source address as a <em>prompt</em>, and the
 * sender starts a handshake. A prompt is only a hint and never ends a session.
 */
final class StatelessReset {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_PER_PERIOD = 32;

  private final LocalEndpoint endpoint;
  private final Keyring keys;
  private final LinkTable linkTable;
  private final Clock clock;
  private final RateLimit prompts = new RateLimit(MAX_PER_PERIOD, PERIOD_NANOS);

  StatelessReset(LocalEndpoint endpoint, Keyring keys, LinkTable linkTable, Clock clock) {
    this.endpoint = endpoint;
    this.keys = keys;
    this.linkTable = linkTable;
    this.clock = clock;
  }

  void onUnknownSession(Address from, byte[] datagram) {
    endpoint.metrics.count(DropReason.UNKNOWN_SESSION);
    if (prompts.tryNow(clock.nanos())) {
      byte[] prompt =
          DatagramHeader.allocate(
              DatagramHeader.PROMPT,
              DatagramHeader.session(datagram),
              DatagramHeader.number(datagram),
              0);
      endpoint.reply(from, keys.sign(prompt));
    }
  }

  void onPrompt(byte[] prompt) {
    Link link = linkTable.findBySession(DatagramHeader.session(prompt));
    if (link == null) {
      endpoint.metrics.count(DropReason.UNKNOWN_SESSION);
    } else if (!keys.isSigned(prompt)) {
      endpoint.metrics.count(DropReason.UNAUTHENTIC);
    } else if (!link.onPrompt(DatagramHeader.number(prompt))) {
      endpoint.metrics.count(DropReason.REPLAYED);
    }
  }
}
