package tessera.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Covers every edit that a board has judged. A restored board takes them all for settled or
 * expired, and so applies none a second time.
 *
 * @param floorMillis an edit with an earlier {@code at} need not be covered by its client's entry
 */
public record Judged(long floorMillis, List<Client> clients) {
  /** No {@code n} of this client's above that one was judged. It may have several entries. */
  public record Client(String name, long n, long expiryMillis) {}

  public static Judged read(Decoder in) {
    return new Judged(
        in.number(), in.list(from -> new Client(from.string(), from.number(), from.number())));
  }

  public void write(Encoder out) {
    out.number(floorMillis);
    out.list(clients, (it, to) -> to.string(it.name()).number(it.n()).number(it.expiryMillis()));
  }
}
