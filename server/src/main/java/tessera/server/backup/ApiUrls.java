package tessera.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.server.runtime.StartupException;

/** Builds the URLs that commands call. */
public final class ApiUrls {
  /** {@link URI} finds no host in a name with an underscore, as containers often have. */
  private static final Pattern AUTHORITY =
      Pattern.compile("([\\w.-]+|\\[[^]]+])(?::([0-9]{0,5}))?");

  private static final String RELAYED = "path=";

  private ApiUrls() {}

  /** Returns an operator's URL in its usual spelling, or throws what is wrong with it. */
  public static URI checked(URI url) {
    String scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
    String authority = url.getRawAuthority();
    if (!scheme.matches("https?") || authority == null) {
      throw new StartupException(
          "--url must begin with http:// or https://, as in http://127.0.0.1:7400");
    } else if (authority.contains("@")) {
      throw new StartupException("--url takes no user or password; give --token or --secret-file");
    } else if (!AUTHORITY.matcher(authority).matches() || portOf(url) > 65_535) {
      throw new StartupException(
          "--url needs a host and perhaps a port up to 65535, as in http://127.0.0.1:7400");
    }
    return URI.create(scheme + "://" + authority + url.getRawPath());
  }

  public static String hostOf(URI url) {
    Matcher parts = AUTHORITY.matcher(url.getRawAuthority());
    return parts.matches() ? parts.group(1) : url.getRawAuthority();
  }

  public static int portOf(URI url) {
    Matcher parts = AUTHORITY.matcher(url.getRawAuthority());
    String port = parts.matches() ? parts.group(2) : null;
    return port != null && !port.isEmpty() ? Integer.parseInt(port) : isSecure(url) ? 443 : 80;
  }

  /** Returns what stands for a server's URL if the entrance passes its requests on. */
  public static URI relayedBy(URI entrance, String server) {
    return of(entrance, "/v1/servers/" + server + "/relay?" + RELAYED);
  }

  public static boolean isSecure(URI url) {
    return url.getScheme().equalsIgnoreCase("https");
  }

  /**
   * Keeps the server's own path, since a proxy may give the rest of its host to another service.
   */
  public static URI of(URI server, String route) {
    if (RELAYED.equals(server.getRawQuery())) {
      return URI.create(server + URLEncoder.encode(route, UTF_8));
    }
    String prefix = server.getRawPath().replaceFirst("/+$", "");
    return URI.create(server.getScheme() + "://" + server.getRawAuthority() + prefix + route);
  }
}
