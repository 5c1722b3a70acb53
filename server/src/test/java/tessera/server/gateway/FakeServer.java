package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Presence;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.api.Service;
import tessera.app.App;
import tessera.app.StateHash;
import tessera.base.Address;
import tessera.base.MetricValues;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.base.WaitTracer;
import tessera.jsondoc.JsonApp;
import tessera.server.audit.AdminAction;
import tessera.server.audit.AuditLog;
import tessera.server.auth.Rights;
import tessera.server.auth.Secret;
import tessera.server.auth.Tokens;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.runtime.ServiceThread;
import tessera.server.testing.Http;

/** A real gateway on a real socket, in front of a service that does as a test tells it. */
final class FakeServer implements Service, ServiceThread, AuditLog, AutoCloseable {
  static final ServerId S1 = new ServerId("s1");
  static final Secret SECRET = new Secret(new byte[Secret.MIN_BYTES]);
  static final long DAY_MILLIS = 86_400_000;

  final List<Request> requests = new CopyOnWriteArrayList<>();
  final List<Consumer<Event>> watchers = new CopyOnWriteArrayList<>();
  volatile boolean isWatchPaused;
  final List<AdminAction> recorded = new CopyOnWriteArrayList<>();
  volatile BiConsumer<Request, Consumer<Reply>> behaviour;
  final List<String> seatsLeft = new CopyOnWriteArrayList<>();
  volatile long lastTimeoutMillis;
  volatile boolean started = true;
  volatile boolean full;
  volatile boolean busy;
  volatile long queueMillis;

  /** Runs on the gateway's thread whenever that hands a request over. */
  volatile Runnable onGatewayThread = () -> {};

  volatile boolean ready = true;
  volatile String host = "::1";

  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final List<Runnable> afterTurn = new ArrayList<>();
  private final Metrics metrics = new Metrics();
  final Tokens tokens;
  private final Gateway gateway;

  FakeServer() {
    this(StaticFiles.NONE);
  }

  FakeServer(StaticFiles page) {
    this(page, new SecurityConfig(new Tokens(SECRET), null, List.of()));
  }

  FakeServer(StaticFiles page, SecurityConfig securityConfig) {
    tokens = securityConfig.tokens();
    gateway =
        new Gateway(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            1,
            securityConfig,
            this,
            new ServerHeap(Runtime.getRuntime().maxMemory()),
            page);
    answerWith(new Answer.Confirmed(Map.of("north", 1L)));
  }

  static Event.Snapshot snapshot(String stateJson) {
    return new Event.Snapshot(
        "north", 7, new StateHash(1, 2), 3, stateJson.getBytes(UTF_8), List.of());
  }

  static Event.Edit edit(long seq, byte[] opsJson) {
    return new Event.Edit(
        "north",
        seq,
        new StateHash(1, 2),
        3,
        "ines",
        "c\"é",
        seq,
        opsJson,
        List.of(),
        1_800_000_000_000L);
  }

  void answerWith(Answer answer) {
    behaviour = (request, reply) -> reply.accept(new Reply(answer, null));
  }

  void publish(Event event) {
    execute(() -> watchers.forEach(watcher -> watcher.accept(event)));
  }

  Http admin() {
    return as(new Rights("root", true, List.of(), List.of(), now() + DAY_MILLIS));
  }

  /** May edit {@code north*} and read {@code south}. */
  Http planner(long ttlMillis) {
    return as(new Rights("ines", false, List.of("south"), List.of("north*"), now() + ttlMillis));
  }

  Http as(Rights rights) {
    return new Http(gateway.port(), tokens.issue(rights));
  }

  int port() {
    return gateway.port();
  }

  private static long now() {
    return System.currentTimeMillis();
  }

  @Override
  public void submit(Request request, long timeoutMillis, Consumer<Reply> reply) {
    lastTimeoutMillis = timeoutMillis;
    requests.add(request);
    behaviour.accept(request, reply);
  }

  @Override
  public List<App> apps() {
    return List.of(new JsonApp());
  }

  @Override
  public Watch watch(
      String board,
      OptionalLong after,
      boolean local,
      Consumer<Reply> reply,
      Consumer<Event> events) {
    watchers.add(events);
    reply.accept(new Reply(new Answer.Watching(), null));
    return new Watch() {
      @Override
      public void cancel() {
        watchers.remove(events);
      }

      @Override
      public void setPaused(boolean isPaused) {
        isWatchPaused = isPaused;
      }
    };
  }

  /** Echoes, so that one connection shows both ways through the gateway. */
  @Override
  public Presence.Participant join(String board, Consumer<Presence> listener) {
    return new Presence.Participant() {
      @Override
      public void announce(Presence presence) {
        listener.accept(presence);
      }

      @Override
      public void leave() {
        seatsLeft.add(board);
      }
    };
  }

  @Override
  public void sample(String board, OptionalLong at, Consumer<Answer> answer) {
    submit(new Request.Read(board, at), 0, reply -> answer.accept(reply.answer()));
  }

  @Override
  public WaitTracer waits() {
    var waits = new WaitTracer();
    waits.setTime(System::nanoTime);
    return waits;
  }

  @Override
  public ServerId name() {
    return S1;
  }

  @Override
  public long cluster() {
    return 0xc1;
  }

  @Override
  public void readiness(Consumer<Boolean> found) {
    found.accept(ready);
  }

  @Override
  public void readinessForClients(Consumer<Boolean> found) {
    found.accept(true);
  }

  @Override
  public void metrics(Consumer<MetricValues> found) {
    found.accept(metrics.read());
  }

  @Override
  public void servers(Consumer<List<ServerInfo>> found, Consumer<Answer> failed) {
    found.accept(List.of(new ServerInfo(S1, new Address(host, 7400), "a", "up")));
  }

  @Override
  public void placement(
      Consumer<Iterator<Map<String, List<ServerId>>>> found, Consumer<Answer> failed) {
    Map<String, List<ServerId>> all =
        Map.of("north", List.of(S1), "south", List.of(S1), "west", List.of(S1));
    found.accept(List.of(all).iterator());
  }

  @Override
  public void replicas(Consumer<List<ReplicaInfo>> found) {
    List<ReplicaInfo> all =
        List.of(new ReplicaInfo("north", 3, List.of(S1), null, 7, StateHash.ZERO, 0, "member", 0));
    found.accept(all);
  }

  @Override
  public boolean hasStarted() {
    return started;
  }

  @Override
  public long pacingNanos() {
    return busy ? 400_000 : 0;
  }

  @Override
  public boolean offer(Consumer<Service> call) {
    onGatewayThread.run();
    if (full) {
      return false;
    }
    Executor queue =
        queueMillis == 0
            ? this::execute
            : CompletableFuture.delayedExecutor(queueMillis, TimeUnit.MILLISECONDS, this::execute);
    queue.execute(() -> call.accept(this));
    return true;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(
        () -> {
          task.run();
          afterTurn.forEach(Runnable::run);
          afterTurn.clear();
        });
  }

  @Override
  public void afterTurn(Runnable task) {
    afterTurn.add(task);
  }

  @Override
  public Metrics metrics() {
    return metrics;
  }

  @Override
  public AuditLog auditLog() {
    return this;
  }

  @Override
  public void record(AdminAction action, Consumer<Reply> reply, Consumer<Consumer<Reply>> proceed) {
    recorded.add(action);
    proceed.accept(reply);
  }

  @Override
  public void read(Cursor from, Consumer<Page> done) {
    done.accept(new Page(List.of(), List.of(), null));
  }

  @Override
  public void close() {
    gateway.close();
    thread.shutdownNow();
  }
}
