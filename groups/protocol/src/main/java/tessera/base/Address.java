package tessera.base;

/** Where a server listens: for peers by UDP, and for clients by TCP. */
public record Address(String host, int port) {
  public static Address read(Decoder in) {
    return new Address(in.string(), in.int31());
  }

  public void write(Encoder out) {
    out.string(host).number(port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
