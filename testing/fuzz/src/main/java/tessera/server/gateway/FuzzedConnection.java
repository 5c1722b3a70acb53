package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.fuzz.Target.check;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.read.ListAppender;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import tessera.api.Service;
import tessera.api.StallDetector;
import tessera.base.Metrics;
import tessera.server.audit.AuditLog;
import tessera.server.auth.Rights;
import tessera.server.auth.Secret;
import tessera.server.auth.Tokens;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.http.OriginPolicy;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.runtime.ServiceThread;

/**
 * One in-memory connection through the gateway's real handlers. The service behind it is still
 * starting, so a request that reaches it is refused as {@code catching_up}.
 */
final class FuzzedConnection {
  private static final Tokens TOKENS = new Tokens(new Secret(new byte[Secret.MIN_BYTES]));
  private static final SecurityConfig PERIMETER = new SecurityConfig(TOKENS, null, List.of());
  private static final OriginPolicy ORIGINS =
      new OriginPolicy(List.of("https://*.example"), true, false);
  private static final long YEAR_2100_MILLIS = 4_102_444_800_000L;

  static final String TOKEN =
      TOKENS.issue(new Rights("root", true, List.of(), List.of(), YEAR_2100_MILLIS));

  /** The gateway logs an exception that it did not expect, and carries on. */
  private static final ListAppender<ILoggingEvent> ERRORS = new ListAppender<>();

  static {
    var gateway = (Logger) LoggerFactory.getLogger(FuzzedConnection.class.getPackageName());
    gateway.setLevel(Level.ERROR);
    gateway.addAppender(ERRORS);
    ERRORS.start();
  }

  private final GatewayResources resources = new GatewayResources(1);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final StringBuilder heard = new StringBuilder();
  private boolean isClosing;

  FuzzedConnection() {
    // A real socket keeps its handlers until the current read ends; an embedded channel does not.
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {
                isClosing = true;
              }
            });
    var stalls = new StallDetector(Long.MAX_VALUE, System.nanoTime(), System.currentTimeMillis());
    new ConnectionInitializer(
            channel.eventLoop(),
            PERIMETER,
            ORIGINS,
            StaticFiles.NONE,
            new Starting(),
            resources,
            stalls)
        .admit(channel);
  }

  void send(byte[] bytes) {
    if (!isClosing) {
      channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    }
    for (Object sent = channel.readOutbound(); sent != null; sent = channel.readOutbound()) {
      // A socket refuses anything else.
      if (sent instanceof ByteBuf encoded) {
        heard.append(encoded.toString(ISO_8859_1));
      }
      ReferenceCountUtil.release(sent);
    }
  }

  /** Closes the connection, and returns whether any request reached the service. */
  boolean end() {
    channel.unsafe().close(channel.voidPromise());
    channel.finishAndReleaseAll();
    if (!ERRORS.list.isEmpty()) {
      var thrown = (ThrowableProxy) ERRORS.list.get(0).getThrowableProxy();
      ERRORS.list.clear();
      throw new AssertionError("the gateway logged an error", thrown.getThrowable());
    }
    check(
        resources.arrivingBytes.sum() == 0
            && resources.unsent.usedBytes() == 0
            && resources.inFlight.usedBytes() == 0
            && resources.watches.usedBytes() == 0,
        "a connection that has ended is charged nothing");
    return heard.indexOf("catching_up") >= 0;
  }

  private static final class Starting implements ServiceThread {
    @Override
    public boolean hasStarted() {
      return false;
    }

    @Override
    public long pacingNanos() {
      return 0;
    }

    @Override
    public boolean offer(Consumer<Service> call) {
      return false;
    }

    @Override
    public void execute(Runnable task) {}

    @Override
    public void afterTurn(Runnable task) {}

    @Override
    public Metrics metrics() {
      return new Metrics();
    }

    @Override
    public AuditLog auditLog() {
      throw new AssertionError("a service that has not started takes no call");
    }
  }
}
