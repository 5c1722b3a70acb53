package tessera.base;

/**
 * One incarnation of a server: a single process, from its start until it stops or crashes.
 *
 * @param incarnation random and never zero; a counter would repeat after the disk was wiped
 */
public record Member(ServerId server, long incarnation) {
  public static Member read(Decoder in) {
    return new Member(ServerId.read(in), in.fixed64());
  }

  public void write(Encoder out) {
    server.write(out);
    out.fixed64(incarnation);
  }

  @Override
  public String toString() {
    return server + "#" + Long.toHexString(incarnation & 0xffff);
  }
}
