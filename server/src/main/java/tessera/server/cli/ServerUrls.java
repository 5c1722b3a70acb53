package tessera.server.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import tessera.base.ServerId;
import tessera.server.backup.ApiUrls;
import tools.jackson.databind.JsonNode;

/**
 * Says how a command reaches each server. Behind a proxy the servers may speak plain HTTP, in which
 * a token that was meant for TLS must not be sent, or be out of this machine's reach. The server at
 * {@code --url} then relays the questions.
 */
final class ServerUrls {
  private static final int MAX_PROBED = 3;
  private static final int PROBE_MILLIS = 1_000;

  private final URI entrance;
  private final Map<ServerId, URI> direct = new LinkedHashMap<>();
  private final boolean isRelayed;

  /** Takes the answer of {@code /v1/cluster}. */
  ServerUrls(URI entrance, JsonNode cluster) {
    this.entrance = entrance;
    for (JsonNode server : cluster.path("servers")) {
      direct.put(
          new ServerId(server.path("name").asString()), URI.create(server.path("url").asString()));
    }
    // A server knows no private authority, so it could not check another's certificate.
    boolean arePlain = !direct.values().stream().allMatch(ApiUrls::isSecure);
    this.isRelayed = arePlain && (ApiUrls.isSecure(entrance) || !isAnyInReach());
  }

  private boolean isAnyInReach() {
    return direct.values().stream()
            .anyMatch(url -> url.getRawAuthority().equals(entrance.getRawAuthority()))
        || direct.values().stream().limit(MAX_PROBED).anyMatch(ServerUrls::accepts);
  }

  private static boolean accepts(URI url) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(ApiUrls.hostOf(url), ApiUrls.portOf(url)), PROBE_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns where each server takes a GET. */
  Map<ServerId, URI> forQuestions() {
    var urls = new LinkedHashMap<>(direct);
    if (isRelayed) {
      urls.replaceAll((name, url) -> ApiUrls.relayedBy(entrance, name.name()));
    }
    return urls;
  }

  /** Returns the servers that can spare the entrance a request which any server would take. */
  Map<ServerId, URI> shortcuts() {
    return isRelayed ? Map.of() : direct;
  }
}
