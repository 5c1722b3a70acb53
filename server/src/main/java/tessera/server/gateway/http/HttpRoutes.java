package tessera.server.gateway.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.server.audit.AdminAction;
import tessera.server.audit.AuditLog;
import tessera.server.auth.Rights;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.RequestJsonReader;
import tessera.server.gateway.json.ResponseJson;
import tessera.server.metrics.MetricsSample;
import tessera.server.metrics.PrometheusExporter;

/** Routes each request of the HTTP API to its handler. */
public final class HttpRoutes {
  private static final String READINESS_PATH = "/readyz";
  static final String WEBSOCKET_PATH = "/v1/ws";

  private static final String BEARER = "Bearer ";
  private static final String FRONT_PAGE =
      """
      This is a Tessera server. It keeps copies of shared boards identical across machines.
      Once `./tessera build` has built the planners' page, it starts with that at /.

      Requests carry a token, which `./tessera dev` prints and `./tessera token` makes:

        curl -H "Authorization: Bearer $TOKEN" http://HOST:PORT/v1/placement

        PUT  /v1/boards/{id}           make a board
        GET  /v1/boards/{id}           read it
        GET  /v1/boards/{id}/history   its edits, ?after=N&limit=M
        POST /v1/edits                 edit it
             /v1/ws                    all that, and watching, by WebSocket
        GET  /v1/status, /v1/boards    the fleet, and its boards
        GET  /v1/cluster, /v1/placement, /v1/replicas, /v1/audit, /metrics, /healthz, /readyz
        GET  /v1/openapi.json          all the routes, described for tools
      """;

  public record Route(HttpMethod method, Pattern path, Consumer<Exchange> action) {
    public Route(HttpMethod method, String path, Consumer<Exchange> action) {
      this(method, Pattern.compile(path), action);
    }
  }

  /** Each is described in {@code openapi.json}. */
  public static final List<Route> ROUTES =
      List.of(
          new Route(POST, "/v1/edits", Exchange::edit),
          new Route(GET, "/v1/boards/([^/]*)", Exchange::read),
          new Route(PUT, "/v1/boards/([^/]*)", Exchange::create),
          new Route(GET, "/v1/boards/([^/]*)/history", Exchange::history),
          new Route(POST, "/v1/reads", Exchange::cut),
          new Route(POST, "/v1/init", Exchange::init),
          new Route(POST, "/v1/archival", Exchange::archival),
          new Route(GET, "/v1/cluster", Exchange::cluster),
          new Route(GET, "/v1/placement", Exchange::placement),
          new Route(GET, "/v1/replicas", Exchange::replicas),
          new Route(GET, "/v1/secrets", Exchange::secrets),
          new Route(GET, "/v1/audit", Exchange::audit),
          new Route(GET, "/v1/openapi.json", Exchange::describe),
          command(GET, "/v1/status", it -> new Command.Status()),
          command(GET, "/v1/boards", it -> new Command.ListBoards()),
          command(
              DELETE,
              "/v1/boards/([^/]*)",
              it -> new Command.Delete(RequestValidator.boardId(it.board))),
          command(
              GET,
              "/v1/boards/([^/]*)/replicas",
              it -> new Command.Describe(CommandParser.board(it.board))),
          command(POST, "/v1/boards/([^/]*)/resize", it -> CommandParser.resize(it.fromBody())),
          command(POST, "/v1/servers/([^/]*)/drain", it -> new Command.Drain(it.server())),
          command(POST, "/v1/servers/([^/]*)/undrain", it -> new Command.Undrain(it.server())),
          command(POST, "/v1/servers/([^/]*)/remove", it -> new Command.Remove(it.server())),
          command(
              POST, "/v1/vouch", it -> CommandParser.vouch(RequestJsonReader.readBody(it.body))),
          command(
              POST,
              "/v1/accept-loss",
              it -> CommandParser.acceptLoss(RequestJsonReader.readBody(it.body))),
          new Route(GET, "/metrics", Exchange::metrics),
          new Route(GET, "/healthz", Exchange::health),
          new Route(GET, READINESS_PATH, Exchange::readiness),
          new Route(GET, WEBSOCKET_PATH, Exchange::notAnUpgrade),
          new Route(GET, "/(?:v1)?", Exchange::frontPage));

  private final SecurityConfig securityConfig;
  private final ServiceBridge bridge;
  private final StaticFiles page;

  public HttpRoutes(SecurityConfig securityConfig, ServiceBridge bridge, StaticFiles page) {
    this.page = page;
    this.securityConfig = securityConfig;
    this.bridge = bridge;
  }

  static boolean asksReadiness(HttpRequest head) {
    return new QueryStringDecoder(head.uri()).rawPath().equals(READINESS_PATH);
  }

  private static Route command(HttpMethod method, String path, Function<Exchange, Command> reader) {
    return new Route(method, path, exchange -> exchange.command(reader));
  }

  /** Calls {@code respond} exactly once, possibly before returning. */
  void serve(
      HttpRequest head,
      byte[] body,
      StallDetector.Stamper stamper,
      Consumer<FullHttpResponse> respond) {
    try {
      route(head, body, stamper, respond);
    } catch (RequestDeniedException denial) {
      respond.accept(HttpResponses.of(denial));
    }
  }

  private void route(
      HttpRequest head,
      byte[] body,
      StallDetector.Stamper stamper,
      Consumer<FullHttpResponse> respond) {
    var uri = new QueryStringDecoder(head.uri());
    String path;
    Map<String, List<String>> query;
    try {
      path = uri.path();
      query = uri.parameters();
    } catch (IllegalArgumentException e) {
      throw RequestDeniedException.malformed(
          "a % in a URL must be followed by two hexadecimal digits");
    }
    HttpMethod method = head.method().equals(HEAD) ? GET : head.method();
    FullHttpResponse file = method.equals(GET) ? page.serve(head, path) : null;
    if (file != null) {
      respond.accept(file);
      return;
    }
    List<String> allowed = new ArrayList<>();
    for (Route route : ROUTES) {
      Matcher match = route.path().matcher(path);
      if (match.matches()) {
        if (route.method().equals(method)) {
          String board = match.groupCount() > 0 ? match.group(1) : null;
          route.action().accept(new Exchange(head, board, query, body, stamper, respond));
          return;
        }
        allowed.add(route.method().name());
      }
    }
    respond.accept(allowed.isEmpty() ? noSuchRoute(path) : wrongMethod(path, allowed));
  }

  private static FullHttpResponse noSuchRoute(String path) {
    return HttpResponses.invalid(
        HttpResponseStatus.NOT_FOUND,
        "no_such_route",
        "there is nothing at " + RequestDeniedException.quote(path) + "; GET /v1 lists the routes");
  }

  private static FullHttpResponse wrongMethod(String path, List<String> allowed) {
    FullHttpResponse response =
        HttpResponses.invalid(
            HttpResponseStatus.METHOD_NOT_ALLOWED,
            "wrong_method",
            "use " + String.join(" or ", allowed) + " for " + RequestDeniedException.quote(path));
    response.headers().set(HttpHeaderNames.ALLOW, String.join(", ", allowed));
    return response;
  }

  /** One request and its response. */
  final class Exchange {
    private final HttpRequest head;
    private final @Nullable String board;
    private final Map<String, List<String>> query;
    private final byte[] body;
    private final StallDetector.Stamper stamper;
    private final Consumer<FullHttpResponse> respond;

    Exchange(
        HttpRequest head,
        @Nullable String board,
        Map<String, List<String>> query,
        byte[] body,
        StallDetector.Stamper stamper,
        Consumer<FullHttpResponse> respond) {
      this.head = head;
      this.board = board;
      this.query = query;
      this.body = body;
      this.stamper = stamper;
      this.respond = respond;
    }

    void edit() {
      RequestValidator bearer = bearer();
      ClientRequest message = fromBody();
      submit(bearer.edit(message, System.currentTimeMillis(), stamper), message);
    }

    void read() {
      RequestValidator bearer = bearer();
      ClientRequest message = fromUrl();
      submit(bearer.read(message), message);
    }

    void create() {
      RequestValidator bearer = bearer();
      ClientRequest message = fromBody();
      administer(bearer, bearer.create(message), message, HttpResponses::of);
    }

    void history() {
      RequestValidator bearer = bearer();
      ClientRequest message = fromUrl();
      submit(bearer.history(message), message);
    }

    void cut() {
      RequestValidator bearer = bearer();
      ClientRequest message = fromBody();
      submit(bearer.cut(message), message);
    }

    void init() {
      RequestValidator bearer = bearer();
      bearer.requireAdmin("found the cluster");
      administer(bearer, new Request.FoundCluster(), fromUrl(), HttpResponses::of);
    }

    void archival() {
      RequestValidator bearer = bearer();
      bearer.requireBackupRight();
      BackupRequest request = CommandParser.archival(body);
      if (!(request instanceof BackupRequest.ListBoards
          || request instanceof BackupRequest.Export)) {
        bearer.requireAdmin("restore a backup");
      }
      administer(bearer, request, fromUrl(), reply -> HttpResponses.encoded(reply.answer()));
    }

    void command(Function<Exchange, Command> reader) {
      RequestValidator bearer = bearer();
      bearer.requireAdmin("manage the fleet");
      administer(bearer, reader.apply(this), fromUrl(), HttpResponses::of);
    }

    void audit() {
      bearer().requireAdmin("read the audit log");
      AuditLog.Cursor from = AuditPages.cursorIn(query.get("from"));
      bridge.<AuditLog.Page>inquire(
          (service, found, unused) -> bridge.thread().auditLog().read(from, found),
          page -> respond.accept(AuditPages.response(page)),
          this::refuse);
    }

    /** For a route whose one parameter names a server. */
    ServerId server() {
      return CommandParser.server(board);
    }

    void cluster() {
      bearer();
      bridge.<List<Service.ServerInfo>>inquire(
          Service::servers,
          servers ->
              respond.accept(
                  HttpResponses.ok(
                      json -> ResponseJson.servers(json, servers, securityConfig::urlOf))),
          this::refuse);
    }

    void placement() {
      Rights rights = bearer().rights();
      var rosters = new LinkedHashMap<String, List<ServerId>>();
      Supplier<FullHttpResponse> show =
          () -> {
            rosters.keySet().removeIf(id -> !rights.mayRead(id));
            return HttpResponses.ok(json -> ResponseJson.placement(json, rosters));
          };
      bridge.<Iterator<Map<String, List<ServerId>>>>inquire(
          Service::placement,
          slices -> gather(unused -> slices, rosters::putAll, show),
          this::refuse);
    }

    void replicas() {
      bearer().requireAdmin("list this server's replicas");
      var replicas = new ArrayList<Service.ReplicaInfo>();
      gather(
          Service::replicas,
          replicas::addAll,
          () -> HttpResponses.ok(json -> ResponseJson.replicas(json, replicas)));
    }

    void secrets() {
      bearer().requireAdmin("ask which secrets this server holds");
      List<String> held = securityConfig.tokens().secrets().fingerprints();
      respond.accept(
          HttpResponses.ok(
              json -> {
                json.field("signs", held.get(0)).name("accepts").beginArray();
                held.forEach(json::string);
                json.endArray();
              }));
    }

    void metrics() {
      bearer().requireMetricsRight();
      Consumer<String> show =
          text -> respond.accept(HttpResponses.text(PrometheusExporter.CONTENT_TYPE, text));
      bridge.ask(
          service -> new MetricsSample(bridge.thread().metrics()),
          sample -> PrometheusExporter.export(sample, bridge.onLoop(show)),
          this::refuse);
    }

    void describe() {
      respond.accept(OpenApi.response());
    }

    void health() {
      respond.accept(HttpResponses.ok(json -> json.field("status", "ok")));
    }

    void readiness() {
      inspect(
          Service::isReady,
          ready ->
              ready
                  ? HttpResponses.ok(json -> json.field("status", "ok"))
                  : HttpResponses.of(
                      ServiceBridge.refusal(
                          Answer.Refused.Reason.CATCHING_UP,
                          "this server has yet to join the cluster, or to catch up;"
                              + " a new cluster needs `tessera init`")));
    }

    void notAnUpgrade() {
      respond.accept(
          HttpResponses.of(
              RequestDeniedException.malformed(
                  "connect to " + WEBSOCKET_PATH + " with a WebSocket, version 13")));
    }

    void frontPage() {
      respond.accept(HttpResponses.text("text/plain; charset=utf-8", FRONT_PAGE));
    }

    private RequestValidator bearer() {
      String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
      if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
        throw RequestDeniedException.unauthorized(
            "send the header `Authorization: Bearer TOKEN`, with a token from `tessera token`");
      }
      return RequestValidator.of(
          securityConfig.tokens(), header.substring(BEARER.length()).strip());
    }

    private ClientRequest fromBody() {
      ClientRequest message = RequestJsonReader.readBody(body);
      message.board = board;
      if (message.timeoutMillis == ClientRequest.ABSENT) {
        message.timeoutMillis = count("timeoutMs");
      }
      return message;
    }

    private ClientRequest fromUrl() {
      var message = new ClientRequest();
      message.board = board;
      message.timeoutMillis = count("timeoutMs");
      message.atLeast = count("atLeast");
      message.after = count("after");
      message.limit = count("limit");
      return message;
    }

    private long count(String name) {
      List<String> values = query.get(name);
      if (values == null) {
        return ClientRequest.ABSENT;
      }
      if (values.size() > 1 || !values.get(0).matches("[0-9]{1,18}")) {
        throw RequestDeniedException.malformed(
            "\"" + name + "\" must be one whole number, 0 or more");
      }
      return Long.parseLong(values.get(0));
    }

    private void submit(Request request, ClientRequest message) {
      bridge.submit(
          request,
          RequestValidator.timeoutMillis(message),
          reply -> respond.accept(HttpResponses.of(reply)));
    }

    /** Submits a request, after recording it if it is an administrative action. */
    private void administer(
        RequestValidator bearer,
        Request request,
        ClientRequest message,
        Function<Reply, FullHttpResponse> show) {
      long timeoutMillis = RequestValidator.timeoutMillis(message);
      Consumer<Reply> answer = reply -> respond.accept(show.apply(reply));
      AdminAction.of(bearer.rights().subject(), request)
          .ifPresentOrElse(
              action -> bridge.submitRecorded(action, request, timeoutMillis, answer),
              () -> bridge.submit(request, timeoutMillis, answer));
    }

    /** Makes a separate call to the service for each slice, so that edits are served in between. */
    private <T> void gather(
        Function<Service, Iterator<T>> slices,
        Consumer<T> collect,
        Supplier<FullHttpResponse> show) {
      bridge.ask(
          service -> {
            Iterator<T> rest = slices.apply(service);
            return rest.hasNext()
                ? Optional.of(Map.entry(rest.next(), rest))
                : Optional.<Map.Entry<T, Iterator<T>>>empty();
          },
          slice -> {
            if (slice.isEmpty()) {
              respond.accept(show.get());
            } else {
              collect.accept(slice.get().getKey());
              gather(unused -> slice.get().getValue(), collect, show);
            }
          },
          this::refuse);
    }

    private <T> void inspect(Function<Service, T> question, Function<T, FullHttpResponse> show) {
      bridge.ask(question, value -> respond.accept(show.apply(value)), this::refuse);
    }

    private void refuse(Reply refusal) {
      respond.accept(HttpResponses.of(refusal));
    }
  }
}
