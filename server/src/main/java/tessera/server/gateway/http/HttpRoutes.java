package tessera.server.gateway.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.PATCH;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNullElse;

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
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.EraMark;
import tessera.api.PastRequest;
import tessera.api.Quota;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Sending;
import tessera.api.Service;
import tessera.api.StallDetector;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.MetricValues;
import tessera.base.ServerId;
import tessera.server.audit.AdminAction;
import tessera.server.audit.AuditLog;
import tessera.server.auth.Rights;
import tessera.server.gateway.connection.RequestCharge;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.RequestJsonReader;
import tessera.server.gateway.json.RequestKind;
import tessera.server.gateway.json.ResponseJson;
import tessera.server.gateway.timing.EditTimes;
import tessera.server.gateway.timing.TimeSummary;
import tessera.server.metrics.PrometheusExporter;
import tessera.server.policy.PolicyInForce;

/** Routes each request of the HTTP API to its handler. */
public final class HttpRoutes {
  private static final long MAX_RESTORE_SKEW_MILLIS = 60_000;

  private static final String HEALTH_PATH = "/healthz";
  private static final String READINESS_PATH = "/readyz";
  static final String CUT_PATH = "/v1/reads";
  static final String WEBSOCKET_PATH = "/v1/ws";

  /** Each holds a sample of all the metrics while it waits for the exporter's thread. */
  private static final int MAX_OPEN_SCRAPES = 64;

  /** The memory of a parameter of a URL once it is parsed, which may be 100 times its text. */
  private static final int PARAMETER_BYTES = 192;

  private static final String BEARER = "Bearer ";
  private static final String FRONT_PAGE =
      """
      This is a Tessera server. It keeps copies of shared boards identical across machines.
      Once `./tessera build` has built the planners' page, it starts with that at /.

      Requests carry a token, which `./tessera dev` prints and `./tessera token` makes:

        curl -H "Authorization: Bearer $TOKEN" http://HOST:PORT/v1/placement

        PUT  /v1/boards/{id}           make a board
        GET  /v1/boards/{id}           read it, or its past with ?seq=N or ?asOf=T
        GET  /v1/boards/{id}/history   its edits, ?after=N&limit=M
        POST /v1/edits                 edit it
        POST /v1/diffs                 the edits that lead from one state to another
        POST /v1/changes               all boards' changes, from a cursor
        GET  /v1/search                a vessel on any board, ?vessel=NAME
             /v1/ws                    all that, and watching, by WebSocket
        GET  /v1/status, /v1/boards    the fleet, and its boards
        GET  /v1/cluster, /v1/placement, /v1/replicas, /v1/audit, /metrics, /healthz, /readyz
        GET  /v1/openapi.json          all the routes, described for tools
      """;

  public record Route(
      HttpMethod method, Pattern path, RequestKind kind, Consumer<Exchange> action) {
    Route(HttpMethod method, String path, RequestKind kind, Consumer<Exchange> action) {
      this(method, Pattern.compile(path), kind, action);
    }

    Route(HttpMethod method, String path, Consumer<Exchange> action) {
      this(method, path, RequestKind.PLAIN, action);
    }
  }

  /** Each is described in {@code openapi.json}. */
  public static final List<Route> ROUTES =
      List.of(
          new Route(POST, "/v1/edits", RequestKind.EDIT, Exchange::edit),
          new Route(GET, "/v1/boards/([^/]*)", RequestKind.READ, Exchange::read),
          new Route(PUT, "/v1/boards/([^/]*)", RequestKind.CREATE, Exchange::create),
          new Route(GET, "/v1/boards/([^/]*)/history", RequestKind.HISTORY, Exchange::history),
          new Route(GET, "/v1/boards/([^/]*)/retention", Exchange::retention),
          new Route(PUT, "/v1/boards/([^/]*)/retention", RequestKind.RETAIN, Exchange::retain),
          new Route(POST, "/v1/boards/([^/]*)/revert", RequestKind.REVERT, RevertRoute::serve),
          new Route(POST, "/v1/diffs", RequestKind.DIFF, DiffRoutes::diff),
          new Route(POST, "/v1/previews", RequestKind.PREVIEW, PreviewRoute::preview),
          new Route(POST, CUT_PATH, RequestKind.CUT, Exchange::cut),
          new Route(POST, "/v1/init", RequestKind.INIT, Exchange::init),
          new Route(POST, "/v1/archival", RequestKind.ARCHIVAL, Exchange::archival),
          new Route(GET, "/v1/cluster", Exchange::cluster),
          new Route(GET, "/v1/placement", Exchange::placement),
          new Route(GET, "/v1/replicas", RequestKind.REPLICAS, Exchange::replicas),
          new Route(GET, "/v1/replicas/([^/]*)", RequestKind.SAMPLE, Exchange::sample),
          new Route(GET, "/v1/edit-times", RequestKind.EDIT_TIMES, Exchange::editTimes),
          new Route(GET, "/v1/secrets", Exchange::secrets),
          new Route(GET, "/v1/policy", RequestKind.POLICY, Exchange::policy),
          new Route(GET, "/v1/servers/([^/]*)/relay", RequestKind.RELAY, Exchange::relay),
          new Route(GET, "/v1/audit", RequestKind.AUDIT, Exchange::audit),
          new Route(GET, "/v1/openapi.json", Exchange::describe),
          command(GET, "/v1/status", it -> new Command.Status()),
          command(GET, "/v1/revision", it -> new Command.FindRevision(List.of())),
          new Route(GET, "/v1/boards/([^/]*)/revision", CatalogRoutes::revision),
          new Route(GET, "/v1/boards", RequestKind.LIST, CatalogRoutes::list),
          new Route(POST, "/v1/changes", RequestKind.CHANGES, CatalogRoutes::changes),
          new Route(GET, "/v1/search", RequestKind.SEARCH, CatalogRoutes::search),
          new Route(DELETE, "/v1/boards/([^/]*)", RequestKind.DELETE, CatalogRoutes::delete),
          new Route(
              POST, "/v1/boards/([^/]*)/undelete", RequestKind.ORDER, CatalogRoutes::undelete),
          new Route(PATCH, "/v1/boards/([^/]*)/labels", RequestKind.LABEL, CatalogRoutes::label),
          command(
              GET,
              "/v1/boards/([^/]*)/replicas",
              it -> new Command.Describe(CommandParser.board(it.board))),
          command(
              POST,
              "/v1/boards/([^/]*)/resize",
              RequestKind.RESIZE,
              it -> CommandParser.resize(it.message())),
          command(
              POST,
              "/v1/servers/([^/]*)/drain",
              RequestKind.ORDER,
              it -> new Command.Drain(it.server())),
          command(
              POST,
              "/v1/servers/([^/]*)/undrain",
              RequestKind.ORDER,
              it -> new Command.Undrain(it.server())),
          command(
              POST,
              "/v1/ok-to-stop",
              RequestKind.CHECK_STOP,
              it -> CommandParser.checkStop(it.message())),
          command(POST, "/v1/upgrade/finalize", it -> new Command.FinalizeUpgrade()),
          command(
              POST,
              "/v1/replacement/pause",
              RequestKind.ORDER,
              it -> new Command.PauseReplacement(true)),
          command(
              POST,
              "/v1/replacement/resume",
              RequestKind.ORDER,
              it -> new Command.PauseReplacement(false)),
          command(
              POST,
              "/v1/servers/([^/]*)/remove",
              RequestKind.ORDER,
              it -> new Command.Remove(it.server())),
          command(POST, "/v1/vouch", RequestKind.VOUCH, it -> CommandParser.vouch(it.message())),
          command(
              POST,
              "/v1/accept-loss",
              RequestKind.ACCEPT_LOSS,
              it -> CommandParser.acceptLoss(it.message())),
          command(POST, "/v1/adopt", RequestKind.ADOPT, it -> CommandParser.adopt(it.message())),
          new Route(GET, "/metrics", Exchange::metrics),
          new Route(GET, HEALTH_PATH, Exchange::health),
          new Route(GET, READINESS_PATH, RequestKind.READINESS, Exchange::readiness),
          new Route(GET, WEBSOCKET_PATH, Exchange::notAnUpgrade),
          new Route(GET, "/(?:v1)?", Exchange::frontPage));

  private static final List<Route> WITH_LARGE_BODIES =
      ROUTES.stream().filter(route -> route.kind().maxBytes() > ClientRequest.MAX_BYTES).toList();

  private final SecurityConfig securityConfig;
  private final ServiceBridge bridge;
  private final StaticFiles page;
  private final Listings listings;
  private int openScrapes;

  public HttpRoutes(SecurityConfig securityConfig, ServiceBridge bridge, StaticFiles page) {
    this.page = page;
    this.securityConfig = securityConfig;
    this.bridge = bridge;
    this.listings = new Listings(bridge);
  }

  static int maxBodyBytes(HttpRequest head) {
    for (Route route : WITH_LARGE_BODIES) {
      if (route.method().equals(head.method())
          && route.path().matcher(new QueryStringDecoder(head.uri()).rawPath()).matches()) {
        return route.kind().maxBytes();
      }
    }
    return ClientRequest.MAX_BYTES;
  }

  static boolean asksReadiness(HttpRequest head) {
    return new QueryStringDecoder(head.uri()).rawPath().equals(READINESS_PATH);
  }

  static boolean asksHealth(HttpRequest head) {
    return new QueryStringDecoder(head.uri()).rawPath().equals(HEALTH_PATH);
  }

  /** One with an unknown parameter goes to {@link #serve} instead, which names it. */
  static boolean asksWebSocket(HttpRequest head) {
    var uri = new QueryStringDecoder(head.uri());
    if (!uri.rawPath().equals(WEBSOCKET_PATH)) {
      return false;
    }
    try {
      RequestKind.PLAIN.requireKnownParameters(uri.parameters().keySet());
      return true;
    } catch (RequestDeniedException | IllegalArgumentException unknown) {
      return false;
    }
  }

  private static Route command(HttpMethod method, String path, Function<Exchange, Command> reader) {
    return command(method, path, RequestKind.PLAIN, reader);
  }

  private static Route command(
      HttpMethod method, String path, RequestKind kind, Function<Exchange, Command> reader) {
    return new Route(method, path, kind, exchange -> exchange.command(reader));
  }

  /**
   * A request that has arrived whole.
   *
   * @param bytes the memory that it takes
   * @param respond is called exactly once, possibly before {@link #serve} returns
   */
  record Call(
      HttpRequest head,
      byte[] body,
      long bytes,
      StallDetector.Stamper stamper,
      HttpAccounts accounts,
      Consumer<FullHttpResponse> respond) {}

  void serve(Call call) {
    try {
      route(call);
    } catch (RequestDeniedException denial) {
      call.respond().accept(HttpResponses.of(denial));
    }
  }

  /** Replaces the response to a request that changes nothing, if there is no memory for it. */
  private FullHttpResponse ifAffordable(FullHttpResponse response, Call call, boolean hasToken) {
    if (!response.status().equals(HttpResponseStatus.OK)
        || call.accounts().hasRoomForResponse(response.content().readableBytes(), hasToken)) {
      return response;
    }
    response.release();
    return HttpResponses.of(bridge.tooMuchUnread());
  }

  private void route(Call call) {
    HttpRequest head = call.head();
    Consumer<FullHttpResponse> respond = call.respond();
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
      respond.accept(ifAffordable(file, call, false));
      return;
    }
    List<String> allowed = new ArrayList<>();
    for (Route route : ROUTES) {
      Matcher match = route.path().matcher(path);
      if (match.matches()) {
        if (route.method().equals(method)) {
          String board = match.groupCount() > 0 ? match.group(1) : null;
          route.action().accept(new Exchange(call, route.kind(), board, query, method.equals(GET)));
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
    private final Call call;
    private final RequestKind kind;
    private final @Nullable String board;
    private final Map<String, List<String>> query;
    private final LongSupplier waitedMillis = bridge.newAgeMeter();
    private final long unreadMillis = waitedMillis.getAsLong();
    private @Nullable ClientRequest parsed;
    private boolean changesNothing;
    private boolean isProbe;

    /** It is empty until a token has been verified. */
    private String subject = "";

    /** It is held from the first call to the service until the response. */
    private @Nullable RequestCharge heldCharge;

    Exchange(
        Call call,
        RequestKind kind,
        @Nullable String board,
        Map<String, List<String>> query,
        boolean changesNothing) {
      this.call = call;
      this.kind = kind;
      this.board = board;
      this.query = query;
      this.changesNothing = changesNothing;
    }

    void edit() {
      RequestValidator bearer = bearer();
      ClientRequest message = message();
      submit(editIn(bearer, message), message);
    }

    Request.Edit editIn(RequestValidator bearer, ClientRequest message) {
      return bearer.edit(message, System.currentTimeMillis(), call.stamper());
    }

    Errand beginErrand() {
      return new Errand(this, bridge);
    }

    /** Lets the response be replaced by a refusal, if there is no memory for it. */
    void markAsRead() {
      changesNothing = true;
    }

    void read() {
      RequestValidator bearer = reader();
      ClientRequest message = message();
      switch (requireNonNullElse(text("format"), "json")) {
        case "json" -> submitRead(bearer.read(message), message);
        case "csv" -> DiffRoutes.readCsv(this, bearer.read(message));
        default -> throw RequestDeniedException.malformed("\"format\" must be json or csv");
      }
    }

    void create() {
      RequestValidator bearer = bearer();
      bearer.requireCreateRight(board);
      ClientRequest message = message();
      Request.CreateBoard creation = bearer.create(message);
      Request.Retention wish =
          message.retainDays == ClientRequest.ABSENT
              ? null
              : RequestValidator.retain(message).asFirstWish();
      if (bearer.rights().admin()) {
        create(
            creation, wish, (request, answer) -> submitRecorded(bearer, request, message, answer));
        return;
      }
      // Records are never deleted, so a narrow token that repeats itself must not add any.
      long timeoutMillis = RequestValidator.timeoutMillis(message);
      long lookMillis = Math.max(1, timeoutMillis / 20);
      Consumer<Reply> onLook =
          found ->
              create(
                  creation,
                  wish,
                  (request, answer) -> {
                    if (AdminAction.changesNothing(request, found.answer())) {
                      charged(
                          charge -> bridge.submit(request, timeoutMillis, charge, answer), answer);
                    } else {
                      submitRecorded(bearer, request, message, answer);
                    }
                  });
      charged(
          charge ->
              bridge.submit(
                  new Request.Retention(creation.board(), 0), lookMillis, charge, onLook));
    }

    private void create(
        Request.CreateBoard creation,
        Request.@Nullable Retention wish,
        BiConsumer<Request, Consumer<Reply>> submit) {
      submit.accept(
          wish == null ? creation : creation.retaining(wish.days()),
          made -> {
            if (wish != null && made.answer() instanceof Answer.Created) {
              submit.accept(wish, set -> respond(HttpResponses.of(afterWish(made, set))));
            } else {
              respond(HttpResponses.of(made));
            }
          });
    }

    /** The board exists by now, so the request as a whole can no longer be called refused. */
    private static Reply afterWish(Reply made, Reply set) {
      if (set.answer() instanceof Answer.Refused) {
        return new Reply(
            new Answer.Unknown("the board's retention is not set yet: ask again"), null);
      }
      return set.answer() instanceof Report.Retention ? made : set;
    }

    void retention() {
      RequestValidator bearer = reader();
      ClientRequest message = message();
      submit(bearer.retention(message), message);
    }

    void retain() {
      RequestValidator bearer = bearer();
      bearer.requireAdmin("change how long history is kept");
      ClientRequest message = message();
      submitRecorded(
          bearer,
          RequestValidator.retain(message),
          message,
          set -> {
            if (set.answer() instanceof Report.Retention) {
              showRetention(bearer.retention(message));
            } else {
              respond(HttpResponses.of(set));
            }
          });
    }

    /** The change's own answer has only one replica's oldest edit. */
    private void showRetention(PastRequest.Reach request) {
      long timeoutMillis = RequestValidator.timeoutMillis(message()) / 2;
      var unshown =
          new Reply(
              new Answer.Unknown(
                  "the retention is set, but a server that may have older edits is silent"),
              null);
      Consumer<Reply> show =
          full ->
              respond(HttpResponses.of(full.answer() instanceof Report.Retention ? full : unshown));
      charged(charge -> bridge.submit(request, timeoutMillis, charge, show));
    }

    void history() {
      RequestValidator bearer = reader();
      ClientRequest message = message();
      submit(bearer.history(message), message);
    }

    void cut() {
      RequestValidator bearer = bearer();
      ClientRequest message = message();
      changesNothing = true;
      submitRead(bearer.cut(message), message);
    }

    void init() {
      RequestValidator bearer = bearer();
      bearer.requireAdmin("found the cluster");
      ClientRequest message = message();
      administer(bearer, founding(), message, HttpResponses::of);
    }

    /** The parameters are those of {@code tessera restore}. */
    private Request founding() {
      long lineage = count("restore");
      if (lineage > Integer.MAX_VALUE) {
        throw RequestDeniedException.malformed("\"restore\" is too large");
      } else if (lineage != ClientRequest.ABSENT) {
        long clockMillis = count("clock");
        if (clockMillis != ClientRequest.ABSENT
            && Math.abs(clockMillis - System.currentTimeMillis()) > MAX_RESTORE_SKEW_MILLIS) {
          throw RequestDeniedException.malformed(
              "the clocks of this command and of the server differ by over a minute; put them right, since the restored boards take their seq from the time");
        }
        return new Request.FoundCluster(Request.FoundCluster.Step.BEGIN_RESTORE, (int) lineage);
      }
      return count("restored") == ClientRequest.ABSENT
          ? new Request.FoundCluster()
          : new Request.FoundCluster(Request.FoundCluster.Step.END_RESTORE, 0);
    }

    void archival() {
      RequestValidator bearer = bearer();
      bearer.requireBackupRight();
      ClientRequest message = message();
      BackupRequest request = CommandParser.archival(call.body());
      changesNothing =
          request instanceof BackupRequest.ListBoards
              || request instanceof BackupRequest.ListServers
              || request instanceof BackupRequest.ReadHistory
              || request instanceof BackupRequest.Export
              || (request instanceof BackupRequest.Retain retain && retain.days() == 0);
      if (!changesNothing) {
        bearer.requireAdmin("restore a backup");
      }
      Function<Reply, FullHttpResponse> show =
          reply -> HttpResponses.encoded(request, forCommand(reply.answer()));
      Runnable serve = () -> inNamedCluster(show, () -> administer(bearer, request, message, show));
      int known = CommandParser.formatOfBackupCommand(query);
      if (request instanceof BackupRequest.Mark && known < Formats.DISK.newest()) {
        Runnable refuse =
            () -> respond(HttpResponses.encoded(request, BackupRequest.Mark.COMMAND_TOO_OLD));
        Consumer<Integer> judge = format -> (known < format ? refuse : serve).run();
        charged(charge -> bridge.ask(Service::format, charge, judge, this::refuse));
      } else {
        serve.run();
      }
    }

    /** The command of an earlier release cannot read bases, and does not ask for them. */
    private Answer forCommand(Answer answer) {
      return answer instanceof Answer.Edits page && !query.containsKey("bases")
          ? new Answer.Edits(page.events())
          : answer;
    }

    /**
     * Refuses a request whose {@code cluster} parameter names another cluster, or whose {@code
     * server} parameter names another server. A listed address may by now be another's, whose
     * answers would pass for those of the listed server.
     */
    private void inNamedCluster(Function<Reply, FullHttpResponse> show, Runnable serve) {
      message();
      List<String> wanted = query.get("cluster");
      List<String> named = query.get("server");
      if (wanted == null && named == null) {
        serve.run();
        return;
      }
      String why = named == null ? "this server is not of that cluster" : "this is another server";
      var refusal = new Answer.Refused(Answer.Refused.Reason.CATCHING_UP, why, 100);
      charged(
          charge ->
              bridge.ask(
                  service ->
                      (wanted == null
                              || wanted.equals(List.of(Long.toHexString(service.cluster()))))
                          && (named == null || named.equals(List.of(service.name().name()))),
                  charge,
                  isMeant -> {
                    if (isMeant) {
                      serve.run();
                    } else {
                      respond(show.apply(new Reply(refusal, null)));
                    }
                  },
                  this::refuse));
    }

    void command(Function<Exchange, Command> reader) {
      RequestValidator bearer = bearer();
      bearer.requireAdmin("manage the fleet");
      ClientRequest message = message();
      administer(bearer, reader.apply(this), message, HttpResponses::of);
    }

    void audit() {
      bearer().requireAdmin("read the audit log");
      AuditLog.Cursor from = AuditPages.cursorIn(query.get("from"));
      inNamedCluster(HttpResponses::of, () -> readAudit(from));
    }

    private void readAudit(AuditLog.Cursor from) {
      charged(
          charge ->
              bridge.<AuditLog.Page>inquire(
                  (service, found, unused) -> bridge.thread().auditLog().read(from, found),
                  page -> page.entries().stream().mapToLong(entry -> entry.length).sum(),
                  charge,
                  page -> respond(AuditPages.response(page)),
                  this::refuse));
    }

    /** For a route whose one parameter names a server. */
    ServerId server() {
      return CommandParser.server(board);
    }

    void cluster() {
      record Cluster(long id, int format, List<Service.ServerInfo> servers) {}
      bearer();
      message();
      charged(
          charge ->
              bridge.<Cluster>inquire(
                  (service, found, failed) ->
                      service.servers(
                          servers ->
                              found.accept(
                                  new Cluster(service.cluster(), service.format(), servers)),
                          failed),
                  cluster -> ResponseJson.bytesOfServers(cluster.servers()),
                  charge,
                  cluster ->
                      respond(
                          HttpResponses.ok(
                              json -> {
                                json.field("id", Long.toHexString(cluster.id()));
                                ResponseJson.cluster(
                                    json,
                                    cluster.format(),
                                    cluster.servers(),
                                    securityConfig::urlOf);
                              })),
                  this::refuse));
    }

    void placement() {
      Rights rights = bearer().rights();
      var rosters = new LinkedHashMap<String, List<ServerId>>();
      this.<Map<String, List<ServerId>>>gather(
          Service::placement,
          rosters::putAll,
          () -> {
            rosters.keySet().removeIf(id -> !rights.mayRead(id));
            return HttpResponses.ok(json -> ResponseJson.placement(json, rosters));
          });
    }

    void replicas() {
      bearer().requireAdmin("list this server's replicas");
      inNamedCluster(HttpResponses::of, this::listReplicas);
    }

    private void listReplicas() {
      var replicas = new ArrayList<Service.ReplicaInfo>();
      this.<List<Service.ReplicaInfo>>gather(
          (service, found, unused) ->
              service.replicas(all -> found.accept(List.of(all).iterator())),
          replicas::addAll,
          () -> HttpResponses.ok(json -> ResponseJson.replicas(json, replicas)));
    }

    void sample() {
      bearer().requireAdmin("sample this server's replicas");
      String name = RequestValidator.boardId(board);
      OptionalLong at = RequestValidator.optional(count("at"));
      Consumer<Reply> answer =
          bridge.addingSha256(
              RequestValidator.timeoutMillis(message()),
              reply ->
                  respond(
                      ResponseJson.status(reply.answer()).equals(HttpResponseStatus.OK)
                          ? HttpResponses.ok(json -> ResponseJson.sample(json, reply.answer()))
                          : HttpResponses.of(reply)));
      Consumer<RequestCharge> ask =
          charge ->
              bridge.<Answer>inquire(
                  (service, found, unused) -> service.sample(name, at, found),
                  ResponseJson::bytes,
                  charge,
                  found -> answer.accept(new Reply(found, null)),
                  this::refuse);
      inNamedCluster(HttpResponses::of, () -> charged(ask));
    }

    void editTimes() {
      bearer().requireAdmin("see this server's slowest edits");
      long minutes = query.containsKey("minutes") ? count("minutes") : EditTimes.USUAL_MINUTES;
      if (minutes < 1 || minutes > EditTimes.MAX_MINUTES) {
        throw RequestDeniedException.malformed(
            "\"minutes\" must be from 1 to " + EditTimes.MAX_MINUTES);
      }
      TimeSummary times = bridge.editTimesOfLast(minutes);
      Consumer<ServerId> answer =
          self -> respond(HttpResponses.ok(json -> times.write(json.field("server", self.name()))));
      inNamedCluster(
          HttpResponses::of,
          () -> charged(charge -> bridge.ask(Service::name, charge, answer, this::refuse)));
    }

    void secrets() {
      bearer().requireAdmin("ask which secrets this server holds");
      message();
      List<String> held = securityConfig.tokens().secrets().fingerprints();
      respond(
          HttpResponses.ok(
              json -> {
                json.field("signs", held.get(0)).name("accepts").beginArray();
                held.forEach(json::string);
                json.endArray();
              }));
    }

    void policy() {
      bearer().requireAdmin("ask which policy this server holds");
      long timeoutMillis = RequestValidator.timeoutMillis(message());
      PolicyInForce held = securityConfig.policy();
      List<Quota> quotas = held.get().quotas();
      if (!flag("usage") || quotas.isEmpty()) {
        respond(HttpResponses.ok(held::describe));
        return;
      }
      var question = new CatalogRequest.SumHeads(quotas.stream().map(Quota::boards).toList(), "");
      Consumer<Reply> show =
          reply ->
              respond(
                  reply.answer() instanceof CatalogAnswer.Sums found
                      ? HttpResponses.ok(json -> held.describe(json, quotas, found))
                      : HttpResponses.of(reply));
      charged(charge -> bridge.submit(question, timeoutMillis, charge, show));
    }

    void relay() {
      bearer().requireAdmin("ask another server");
      message();
      String path = Relay.pathIn(query.get("path"));
      ServerId name = server();
      String authorization = call.head().headers().get(HttpHeaderNames.AUTHORIZATION);
      Consumer<List<Service.ServerInfo>> ask =
          servers ->
              servers.stream()
                  .filter(server -> server.id().equals(name))
                  .map(server -> securityConfig.urlOf(server.address()) + path)
                  .findAny()
                  .ifPresentOrElse(
                      url -> Relay.ask(url, authorization, bridge.onLoop(this::respond)),
                      () ->
                          refuse(
                              new Reply(
                                  new Answer.Invalid(
                                      Answer.Invalid.Reason.NO_SUCH_SERVER,
                                      "there is no server " + name),
                                  null)));
      charged(
          charge ->
              bridge.<List<Service.ServerInfo>>inquire(
                  Service::servers, ResponseJson::bytesOfServers, charge, ask, this::refuse));
    }

    void metrics() {
      bearer().requireMetricsRight();
      message();
      isProbe = true;
      if (openScrapes >= MAX_OPEN_SCRAPES) {
        refuse(bridge.overloaded("too many ask this server for its metrics"));
        return;
      }
      Consumer<String> show =
          text -> {
            openScrapes--;
            respond(HttpResponses.text(PrometheusExporter.CONTENT_TYPE, text));
          };
      charged(
          charge -> {
            openScrapes++;
            bridge.<MetricValues>inquire(
                (service, found, unused) -> service.metrics(found),
                unused -> 0,
                charge,
                sample -> PrometheusExporter.export(sample, bridge.onLoop(show)),
                refusal -> {
                  openScrapes--;
                  refuse(refusal);
                });
          });
    }

    void describe() {
      message();
      respond(OpenApi.response());
    }

    void health() {
      respond(HttpResponses.ok(json -> json.field("status", "ok")));
    }

    void readiness() {
      isProbe = true;
      if (!securityConfig.tokens().hasAllKeys()) {
        respond(notReady("this server has yet to fetch the identity provider's keys"));
        return;
      }
      this.<Boolean>inspect(
          List.of("clients").equals(query.get("for"))
              ? Service::readinessForClients
              : Service::readiness,
          ready ->
              ready
                  ? HttpResponses.ok(json -> json.field("status", "ok"))
                  : notReady(
                      "this server has yet to join the cluster, or to catch up, or it is fenced"
                          + " or cut off: see `tessera status`; a new cluster needs `tessera init`"));
    }

    private static FullHttpResponse notReady(String why) {
      return HttpResponses.of(ServiceBridge.refusal(Answer.Refused.Reason.CATCHING_UP, why));
    }

    void notAnUpgrade() {
      message();
      respond(
          HttpResponses.of(
              RequestDeniedException.malformed(
                  "connect to " + WEBSOCKET_PATH + " with a WebSocket, version 13")));
    }

    void frontPage() {
      respond(HttpResponses.text("text/plain; charset=utf-8", FRONT_PAGE));
    }

    /** A missing right outranks any other flaw of a request. */
    private RequestValidator reader() {
      RequestValidator bearer = bearer();
      bearer.readable(board);
      return bearer;
    }

    @Nullable String board() {
      return board;
    }

    Map<String, List<String>> parameters() {
      return query;
    }

    /** Submits a request that changes nothing. */
    void ask(Request request, long timeoutMillis) {
      changesNothing = true;
      Consumer<Reply> show =
          reply ->
              bridge.encodePage(
                  ResponseJson.bytes(reply.answer()), () -> HttpResponses.of(reply), this::respond);
      charged(charge -> bridge.submit(request, timeoutMillis, charge, show));
    }

    byte[] body() {
      return call.body();
    }

    RequestValidator bearer() {
      String header = call.head().headers().get(HttpHeaderNames.AUTHORIZATION, "");
      if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
        throw RequestDeniedException.unauthorized(
            "send the header `Authorization: Bearer TOKEN`, with a token from `tessera token`");
      }
      RequestValidator bearer =
          RequestValidator.of(securityConfig.tokens(), header.substring(BEARER.length()));
      subject = bearer.rights().subject();
      return bearer;
    }

    /**
     * Checks and reads the body and the URL. A route calls it before any callback, as it throws.
     */
    ClientRequest message() {
      if (parsed == null) {
        kind.requireKnownParameters(query.keySet());
        boolean hasJson = !kind.hasOwnBody() && (kind.needsBody() || call.body().length > 0);
        parsed = hasJson ? RequestJsonReader.readBody(call.body()) : new ClientRequest();
        kind.requireKnownFields(parsed);
        if (board != null) {
          parsed.board = board;
        }
        if (parsed.timeoutMillis == ClientRequest.ABSENT) {
          parsed.timeoutMillis = count("timeoutMs");
        }
        RequestValidator.timeoutMillis(parsed);
        count("revision");
        parsed.atLeast = count("atLeast");
        parsed.after = kind == RequestKind.LIST ? ClientRequest.ABSENT : count("after");
        parsed.limit = count("limit");
        parsed.seq = count("seq");
        parsed.asOf = count("asOf");
        parsed.since = count("since");
        parsed.until = count("until");
        parsed.subject = text("subject");
        parsed.item = text("item");
        parsed.era = query.containsKey("era") ? era() : parsed.era;
      }
      return parsed;
    }

    private EraMark era() {
      List<String> values = query.getOrDefault("era", List.of());
      try {
        return EraMark.parse(values.size() == 1 ? values.get(0) : "");
      } catch (MalformedException e) {
        throw RequestDeniedException.malformed(ClientRequest.ERA_ADVICE);
      }
    }

    long count(String name) {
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

    @Nullable String text(String name) {
      List<String> values = query.get(name);
      if (values != null && values.size() > 1) {
        throw RequestDeniedException.malformed("\"" + name + "\" is given twice");
      }
      return values == null ? null : values.get(0);
    }

    boolean flag(String name) {
      List<String> values = query.getOrDefault(name, List.of("false"));
      if (values.size() > 1 || !List.of("true", "false").contains(values.get(0))) {
        throw RequestDeniedException.malformed("\"" + name + "\" must be true or false");
      }
      return values.get(0).equals("true");
    }

    private void submitRead(Request request, ClientRequest message) {
      submit(request, message, flag("sha256") || message.sha256);
    }

    private void submit(Request request, ClientRequest message) {
      submit(request, message, false);
    }

    private void submit(Request request, ClientRequest message, boolean addsSha256) {
      long timeoutMillis = RequestValidator.timeoutMillis(message);
      Consumer<Reply> show = reply -> respond(HttpResponses.of(reply));
      Consumer<Reply> answer = addsSha256 ? bridge.addingSha256(timeoutMillis, show) : show;
      charged(charge -> bridge.submit(request, timeoutMillis, charge, answer));
    }

    void administer(RequestValidator bearer, Request request) {
      administer(bearer, request, message(), HttpResponses::of);
    }

    private void administer(
        RequestValidator bearer,
        Request request,
        ClientRequest message,
        Function<Reply, FullHttpResponse> show) {
      submitRecorded(bearer, request, message, reply -> respond(show.apply(reply)));
    }

    /** Submits a request, after recording it if it is an administrative action. */
    private void submitRecorded(
        RequestValidator bearer, Request request, ClientRequest message, Consumer<Reply> answer) {
      long timeoutMillis = RequestValidator.timeoutMillis(message);
      long revision = count("revision");
      var sending =
          new Sending(
              revision == ClientRequest.ABSENT ? Sending.UNNAMED : revision,
              unreadMillis,
              waitedMillis);
      String command = call.head().headers().get(AdminAction.COMMAND_HEADER);
      Optional<AdminAction> action =
          AdminAction.of(bearer.rights().subject(), request)
              .map(it -> (bearer.rights().admin() ? it : it.rationed()).sentBy(command));
      charged(
          charge -> {
            if (action.isPresent()) {
              bridge.submitRecorded(action.get(), request, sending, timeoutMillis, charge, answer);
            } else {
              bridge.submit(request, sending, timeoutMillis, charge, answer);
            }
          },
          answer);
    }

    private <T> void gather(
        ServiceBridge.Question<Iterator<T>> slices,
        Consumer<T> collect,
        Supplier<FullHttpResponse> show) {
      long timeoutMillis = RequestValidator.timeoutMillis(message());
      var recipient = new Listings.Recipient<>(collect, () -> respond(show.get()), this::refuse);
      charged(charge -> listings.gather(slices, timeoutMillis, charge, recipient));
    }

    private <T> void inspect(
        BiConsumer<Service, Consumer<T>> question, Function<T, FullHttpResponse> show) {
      charged(
          charge ->
              bridge.<T>inquire(
                  (service, found, unused) -> question.accept(service, found),
                  unused -> 0,
                  charge,
                  value -> respond(show.apply(value)),
                  this::refuse));
    }

    void charged(Consumer<RequestCharge> work) {
      charged(work, this::refuse);
    }

    /**
     * Starts work that keeps this request in memory, or refuses it if there is no room. A request
     * that takes several steps is charged once.
     */
    private void charged(Consumer<RequestCharge> work, Consumer<Reply> refused) {
      if (heldCharge != null) {
        work.accept(heldCharge);
        return;
      }
      long bytes = call.bytes();
      for (List<String> values : query.values()) {
        bytes += (long) PARAMETER_BYTES * values.size();
      }
      RequestCharge charge = call.accounts().chargeFor(subject, bytes, isProbe);
      if (charge.tryHold()) {
        heldCharge = charge;
        work.accept(charge);
      } else {
        refused.accept(bridge.tooManyInFlight());
      }
    }

    void refuse(Reply refusal) {
      respond(HttpResponses.of(refusal));
    }

    void respond(FullHttpResponse response) {
      if (heldCharge != null) {
        heldCharge.release();
      }
      boolean hasToken = !subject.isEmpty();
      FullHttpResponse allowed = changesNothing && hasToken ? ifTokenHolds(response) : response;
      call.respond().accept(changesNothing ? ifAffordable(allowed, call, hasToken) : allowed);
    }

    /** A read may have waited for edits that came after its token expired or was revoked. */
    private FullHttpResponse ifTokenHolds(FullHttpResponse response) {
      try {
        bearer();
        return response;
      } catch (RequestDeniedException denial) {
        response.release();
        return HttpResponses.of(denial);
      }
    }
  }
}
