package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Service;
import tessera.api.StallDetector;
import tessera.base.Metrics;
import tessera.server.audit.AuditLog;
import tessera.server.auth.Rights;
import tessera.server.gateway.connection.ConnectionLimiter;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.connection.SlowSenderGuard;
import tessera.server.gateway.connection.Tls;
import tessera.server.gateway.http.OriginPolicy;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.runtime.ServiceThread;
import tessera.server.testing.RawSocket;

/** The gateway's handlers on channels in memory. The service runs only when a test says so. */
final class EmbeddedGateway implements ServiceThread, AutoCloseable {
  final FakeServer service = new FakeServer();
  final GatewayResources resources;
  final EmbeddedChannel loop = new EmbeddedChannel();

  long microsPerWrite;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Client> clients = new ArrayList<>();
  private final ConnectionInitializer initializer;

  /** A connection, whose client reads only while {@link #readBudget} lasts. */
  final class Client extends EmbeddedChannel {
    final StringBuilder heard = new StringBuilder();
    long readBudget = Long.MAX_VALUE;

    @Override
    protected void doWrite(ChannelOutboundBuffer unsent) {
      while (readBudget > 0 && unsent.current() instanceof ByteBuf bytes) {
        readBudget -= bytes.readableBytes();
        heard.append(bytes.toString(ISO_8859_1));
        unsent.remove();
        loop.advanceTimeBy(microsPerWrite, TimeUnit.MICROSECONDS);
      }
    }

    Client send(byte[] bytes) {
      writeInbound(Unpooled.wrappedBuffer(bytes));
      loop.runPendingTasks();
      runPendingTasks();
      return this;
    }

    Client request(String line, String token, String body) {
      String head = " HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n";
      return send(
          (line + head.formatted(token, body.length()) + body.replace('\'', '"')).getBytes(UTF_8));
    }

    Client upgrade() {
      return send(RawSocket.UPGRADE.getBytes(UTF_8));
    }

    Client greet(String token) {
      return upgrade().text("{'type':'hello','ref':0,'token':'" + token + "'}");
    }

    Client text(String json) {
      byte[] text = json.replace('\'', '"').getBytes(UTF_8);
      ByteBuf frame = Unpooled.buffer().writeByte(0x81);
      if (text.length < 126) {
        frame.writeByte(0x80 | text.length);
      } else if (text.length <= 0xffff) {
        frame.writeByte(0xfe).writeShort(text.length);
      } else {
        frame.writeByte(0xff).writeLong(text.length);
      }
      return send(ByteBufUtil.getBytes(frame.writeInt(0).writeBytes(text)));
    }

    Client stopReading() {
      readBudget = 0;
      heard.setLength(0);
      return this;
    }

    void read(long bytes) {
      readBudget = bytes;
      unsafe().flush();
      runPendingTasks();
      loop.runPendingTasks();
    }

    void hangUp() {
      unsafe().close(voidPromise());
      runPendingTasks();
    }
  }

  EmbeddedGateway() {
    this(StaticFiles.NONE, null);
  }

  EmbeddedGateway(StaticFiles page, @Nullable Tls tls) {
    this(page, tls, new GatewayResources(1));
  }

  EmbeddedGateway(StaticFiles page, @Nullable Tls tls, GatewayResources resources) {
    this.resources = resources;
    loop.freezeTime();
    initializer =
        new ConnectionInitializer(
            loop.eventLoop(),
            new SecurityConfig(service.tokens, tls, List.of()),
            new OriginPolicy(List.of(), true, tls != null),
            page,
            this,
            resources,
            new StallDetector(Long.MAX_VALUE, System.nanoTime(), System.currentTimeMillis()));
  }

  Client connect() {
    var client = new Client();
    client.freezeTime();
    resources.connections.incrementAndGet();
    var unused =
        client.closeFuture().addListener(closed -> resources.connections.decrementAndGet());
    initializer.admit(client);
    clients.add(client);
    return client;
  }

  /** Connects a client through the listener, unless that closes its socket. */
  Optional<Client> accept() {
    var client = new Client();
    client.freezeTime();
    new EmbeddedChannel(new ConnectionLimiter(resources)).writeInbound(client);
    if (!client.isOpen()) {
      return Optional.empty();
    }
    initializer.admit(client);
    clients.add(client);
    return Optional.of(client);
  }

  String tokenOf(String subject) {
    return service.tokens.issue(
        new Rights(subject, true, List.of(), List.of(), Long.MAX_VALUE / 2));
  }

  /** Lets the service do what it was asked so far, and the event loop take its answers. */
  void turn() {
    serve();
    loop.runPendingTasks();
  }

  /** Lets the service do what it was asked so far. Its answers stay on their way to the loop. */
  void serve() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }

  SlowSenderGuard slowSenders() {
    return initializer.slowSenders;
  }

  int waitingCalls() {
    return tasks.size();
  }

  @Override
  public boolean hasStarted() {
    return true;
  }

  @Override
  public long pacingNanos() {
    return 0;
  }

  @Override
  public boolean offer(Consumer<Service> call) {
    return tasks.add(() -> call.accept(service));
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void afterTurn(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Metrics metrics() {
    return new Metrics();
  }

  @Override
  public AuditLog auditLog() {
    return service;
  }

  @Override
  public void close() {
    clients.forEach(Client::hangUp);
    service.close();
  }
}
