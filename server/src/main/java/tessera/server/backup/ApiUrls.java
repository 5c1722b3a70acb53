package tessera.server.backup;

import java.net.URI;

/** Builds the URLs that commands call. */
public final class ApiUrls {
  private ApiUrls() {}

  /**
   * Keeps the server's own path, since a proxy may give the rest of its host to another service.
   */
  public static URI of(URI server, String route) {
    String prefix = server.getRawPath().replaceFirst("/+$", "");
    return URI.create(server.getScheme() + "://" + server.getRawAuthority() + prefix + route);
  }
}
