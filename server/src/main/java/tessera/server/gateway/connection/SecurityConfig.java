package tessera.server.gateway.connection;

import io.netty.util.NetUtil;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.server.auth.Tokens;

/**
 * What a client must get past to reach a gateway.
 *
 * @param tls null if clients speak plain HTTP
 * @param origins globs of the origins, beside the cluster's own, whose pages may call it
 */
public record SecurityConfig(Tokens tokens, @Nullable Tls tls, List<String> origins) {
  /** Takes it that all of a cluster's servers have TLS, or none. */
  public String urlOf(Address server) {
    return (tls == null ? "http://" : "https://")
        + NetUtil.toSocketAddressString(server.host(), server.port());
  }
}
