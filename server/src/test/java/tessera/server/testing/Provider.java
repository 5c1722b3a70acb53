package tessera.server.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** An identity provider, whose keys are on a real HTTP server. */
public final class Provider implements AutoCloseable {
  public static final String ISSUER = "https://id.example.com";
  public static final String AUDIENCE = "tessera";

  public final AtomicInteger fetches = new AtomicInteger();
  public volatile List<JWK> published = List.of();

  /** JSON text that goes before the published keys. Each entry ends in a comma. */
  public volatile String otherEntries = "";

  public volatile boolean down;
  private final HttpServer http;

  public Provider() throws IOException {
    http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    http.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            byte[] body =
                new JWKSet(published)
                    .toString()
                    .replaceFirst("\\[", "[" + otherEntries)
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(down ? 500 : 200, body.length);
            fetches.incrementAndGet();
            exchange.getResponseBody().write(body);
          }
        });
    http.start();
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + http.getAddress().getPort() + "/keys");
  }

  public static ECKey key(String id) throws JOSEException {
    return new ECKeyGenerator(Curve.P_256).keyID(id).generate();
  }

  public static JWTClaimsSet.Builder claims(String... roles) {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience(AUDIENCE)
        .subject("ines")
        .expirationTime(inSeconds(3600))
        .claim("roles", List.of(roles));
  }

  public static Date inSeconds(long seconds) {
    return Date.from(Instant.now().plusSeconds(seconds));
  }

  public static String sign(JWK key, JWTClaimsSet.Builder claims) throws JOSEException {
    JWSAlgorithm algorithm = key instanceof ECKey ? JWSAlgorithm.ES256 : JWSAlgorithm.RS256;
    var token =
        new SignedJWT(
            new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).build(), claims.build());
    token.sign(new DefaultJWSSignerFactory().createJWSSigner(key, algorithm));
    return token.serialize();
  }

  @Override
  public void close() {
    http.stop(0);
  }
}
