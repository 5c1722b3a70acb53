package tessera.client;

import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.URI;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The settings shared by all of a client's connections.
 *
 * @param isSecure whether all use TLS, regardless of the URLs that servers give for each other
 */
record Transport(
    Class<? extends SocketChannel> channelType,
    Supplier<String> token,
    boolean isSecure,
    HttpPool http) {

  static Transport of(
      Class<? extends SocketChannel> channelType,
      Supplier<String> token,
      boolean isSecure,
      @Nullable SSLContext trust) {
    return new Transport(channelType, token, isSecure, new HttpPool(trust));
  }

  /**
   * Asks for a token. One that was read from a file ends in a newline, and the JDK would refuse
   * that header with a message that quotes it.
   */
  String currentToken() {
    String text = token.get().strip();
    if (text.chars().anyMatch(c -> c < ' ' || c > '~')) {
      throw new IllegalArgumentException("the token has a character that is not printable ASCII");
    }
    return text;
  }

  URI urlOf(URI server) {
    return withScheme(isSecure ? "https" : "http", server);
  }

  /** Keeps the path under which a proxy serves the server, without a final slash. */
  static URI withScheme(String scheme, URI server) {
    return URI.create(
        scheme + "://" + server.getAuthority() + server.getRawPath().replaceFirst("/+$", ""));
  }

  /**
   * Creates a TLS handler. An engine always checks the certificate chain, but checks the host name
   * only if asked to.
   */
  SslHandler tlsTo(URI server) {
    SSLEngine engine =
        http.client().sslContext().createSSLEngine(server.getHost(), server.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new SslHandler(engine);
  }
}
