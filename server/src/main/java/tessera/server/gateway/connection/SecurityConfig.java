package tessera.server.gateway.connection;

import io.netty.util.NetUtil;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.server.auth.Tokens;
import tessera.server.policy.PolicyInForce;

/**
 * A gateway's settings for authentication, TLS and cross-origin requests.
 *
 * @param tls null if clients use plain HTTP
 * @param origins globs of the origins, besides the cluster's own, whose pages may call the gateway
 * @param clock the wall clock by which an open WebSocket's token expires
 */
public record SecurityConfig(
    Tokens tokens,
    @Nullable Tls tls,
    List<String> origins,
    InstantSource clock,
    PolicyInForce policy) {
  /** Begins without a policy. */
  public SecurityConfig(
      Tokens tokens, @Nullable Tls tls, List<String> origins, InstantSource clock) {
    this(tokens, tls, origins, clock, new PolicyInForce());
  }

  /** Uses the system's clock. */
  public SecurityConfig(Tokens tokens, @Nullable Tls tls, List<String> origins) {
    this(tokens, tls, origins, InstantSource.system());
  }

  /** Returns settings that also let the pages of these servers call, before they are known. */
  public SecurityConfig allowingPagesOf(Stream<Address> servers) {
    List<String> all = Stream.concat(origins.stream(), servers.map(this::urlOf)).toList();
    return new SecurityConfig(tokens, tls, all, clock, policy);
  }

  /**
   * Returns a server's URL, assuming that either all of a cluster's servers use TLS or none does.
   */
  public String urlOf(Address server) {
    return (tls == null ? "http://" : "https://")
        + NetUtil.toSocketAddressString(server.host(), server.port());
  }
}
