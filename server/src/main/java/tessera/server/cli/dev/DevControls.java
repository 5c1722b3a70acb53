package tessera.server.cli.dev;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tessera.server.auth.BadTokenException;
import tessera.server.auth.Tokens;
import tessera.server.gateway.http.OriginPolicy;
import tools.jackson.databind.json.JsonMapper;

/**
 * The endpoints behind the fleet page's buttons: {@code GET /dev}, {@code POST
 * /dev/servers/NAME/ACTION} and {@code POST /dev/colleagues/on} or {@code off}. They run in the
 * {@code tessera dev} process, not in any server, and listen on loopback only.
 */
final class DevControls {
  private final DevCluster cluster;
  private final DemoPlanners planners;
  private final Tokens tokens;

  private record Response(int status, Object body) {
    static Response invalid(int status, String reason, String message) {
      return new Response(
          status, Map.of("status", "invalid", "reason", reason, "message", message));
    }
  }

  DevControls(DevCluster cluster, DemoPlanners planners) {
    this.cluster = cluster;
    this.planners = planners;
    this.tokens = new Tokens(cluster.secret());
  }

  void listen() throws IOException {
    var http =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.controlsPort()), 0);
    http.createContext("/dev", this::handle);
    http.start();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      var headers = exchange.getResponseHeaders();
      String origin = exchange.getRequestHeaders().getFirst("Origin");
      String host = exchange.getRequestHeaders().getFirst("Host");
      // A site that points its own name at this machine sends no origin with a GET.
      boolean isLocal =
          (origin == null || OriginPolicy.isLoopback(origin))
              && (host == null || OriginPolicy.isLoopback("http://" + host));
      if (isLocal && origin != null) {
        headers.set("Access-Control-Allow-Origin", origin);
        headers.set("Vary", "Origin");
      }
      if (isLocal && exchange.getRequestMethod().equals("OPTIONS")) {
        headers.set("Access-Control-Allow-Headers", "authorization");
        exchange.sendResponseHeaders(204, -1);
        return;
      }
      Response response =
          isLocal
              ? answer(exchange)
              : Response.invalid(
                  403, "forbidden", "only pages of this machine may use the controls");
      byte[] body = JsonMapper.shared().writeValueAsBytes(response.body());
      headers.set("Content-Type", "application/json");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Response answer(HttpExchange exchange) {
    String header =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    try {
      if (!tokens
          .verify(header.replaceFirst("(?i)^Bearer ", ""), System.currentTimeMillis())
          .admin()) {
        return Response.invalid(403, "forbidden", "only an admin may disturb servers");
      }
      return route(exchange.getRequestMethod(), exchange.getRequestURI().getPath().split("/", -1));
    } catch (BadTokenException e) {
      return Response.invalid(401, "unauthorized", String.valueOf(e.getMessage()));
    } catch (IOException | InterruptedException e) {
      return Response.invalid(500, "failed", e.toString());
    }
  }

  private Response route(String method, String[] path) throws IOException, InterruptedException {
    if (method.equals("GET") && path.length == 2) {
      planners.onPageOpen();
      return state();
    }
    if (method.equals("POST") && path.length == 4 && path[2].equals("colleagues")) {
      planners.setEnabled(path[3].equals("on"));
      return state();
    }
    if (method.equals("POST") && path.length == 5 && path[2].equals("servers")) {
      Optional<DevServer> server =
          cluster.servers().stream().filter(each -> each.name().equals(path[3])).findAny();
      if (server.isPresent()) {
        return disturb(server.get(), path[4]);
      }
    }
    return Response.invalid(404, "no_such_route", "use GET /dev, or POST /dev/servers/NAME/ACTION");
  }

  private Response disturb(DevServer server, String action)
      throws IOException, InterruptedException {
    switch (action) {
      case "kill" -> server.kill();
      case "restart" -> server.restart();
      case "pause" -> server.setPaused(true);
      case "resume" -> server.setPaused(false);
      case "cut-off" -> cluster.setCutOff(server, true);
      case "heal" -> cluster.setCutOff(server, false);
      case "wipe" -> {
        Optional<DevServer> recovering = cluster.wipe(server);
        if (recovering.isPresent()) {
          return Response.invalid(
              409,
              "too_many_disks",
              recovering.get().name()
                  + " has not caught up since it was wiped. Two lost disks are a majority of a"
                  + " board with three replicas, which no system survives.");
        }
      }
      default -> {
        return Response.invalid(
            404, "no_such_route", "actions: kill, restart, pause, resume, cut-off, heal, wipe");
      }
    }
    return state();
  }

  private Response state() {
    var servers =
        cluster.servers().stream()
            .map(s -> Map.of("name", s.name(), "process", s.state(), "cutOff", cluster.isCutOff(s)))
            .toList();
    return new Response(200, Map.of("servers", servers, "colleagues", planners.isEnabled()));
  }
}
