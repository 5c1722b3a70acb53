package tessera.link;

import tessera.base.Address;
import tessera.base.Member;
import tessera.runtime.Network;

/** This server's end of every link: who it is, and its way out to the network. */
final class LocalEndpoint {
  final Member self;
  final Address advertised;
  final LinkMetrics metrics;
  final DatagramPacer pacer = new DatagramPacer();

  // Scratch space: one datagram is written, and one read, at a time.
  final PayloadWriter writer = new PayloadWriter();
  final byte[] plaintext = new byte[Network.MAX_DATAGRAM_BYTES];

  private final Network network;
  private long cluster;

  LocalEndpoint(Member self, Address advertised, Network network, LinkMetrics metrics) {
    this.self = self;
    this.advertised = advertised;
    this.network = network;
    this.metrics = metrics;
  }

  /** Zero until known. */
  long cluster() {
    return cluster;
  }

  void setCluster(long cluster) {
    this.cluster = cluster;
  }

  boolean isForeign(long otherCluster) {
    return cluster != 0 && otherCluster != 0 && cluster != otherCluster;
  }

  void send(Address to, byte[] datagram) {
    count(datagram);
    network.send(to, datagram);
  }

  void reply(Address stranger, byte[] datagram) {
    count(datagram);
    network.reply(stranger, datagram);
  }

  private void count(byte[] datagram) {
    pacer.onSent();
    metrics.datagramsSent.increment();
    metrics.sentBytes.add(datagram.length);
  }
}
