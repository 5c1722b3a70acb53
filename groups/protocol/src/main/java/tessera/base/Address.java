package tessera.base;

/**
 * Where a server listens: for peers by UDP, and for clients by TCP.
 *
 * @param lane which of the nodes that share this port is meant. It is 0 for the server as a whole
 */
public record Address(String host, int port, int lane) {
  /** A datagram's header has five bits for a lane. */
  public static final int MAX_LANES = 32;

  private static final int PORT_BITS = 16;

  public Address {
    if (lane < 0 || lane >= MAX_LANES) {
      throw new MalformedException("no server has a lane " + lane);
    }
  }

  public Address(String host, int port) {
    this(host, port, 0);
  }

  public static Address read(Decoder in) {
    String host = in.string();
    int laneAndPort = in.int31();
    return new Address(host, laneAndPort & ((1 << PORT_BITS) - 1), laneAndPort >>> PORT_BITS);
  }

  public void write(Encoder out) {
    out.string(host).number((lane << PORT_BITS) | port);
  }

  public Address withLane(int other) {
    return other == lane ? this : new Address(host, port, other);
  }

  /** Returns whether both are addresses of one process, in whichever of its lanes. */
  public boolean sharesPortWith(Address other) {
    return port == other.port && host.equals(other.host);
  }

  /** Leaves the lane out, because users know only servers. */
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
