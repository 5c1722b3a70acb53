package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.client.wire.WebSocketFrames;

/** A WebSocket to one server, plus HTTP for the requests that the WebSocket API does not offer. */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails closes the channel.
final class SocketConnection extends SimpleChannelInboundHandler<ByteBuf>
    implements Environment.Connection, WebSocketFrames.Reader {
  private static final int FIRST_BUFFER_BYTES = 512;
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(6);

  private final LoopEnvironment environment;
  private final URI server;
  private final Environment.Listener listener;
  private final Consumer<ServerMessage> receiver;
  private final Runnable writer = this::write;
  private final Channel channel;
  private final WebSocketFrames frames = new WebSocketFrames(this);

  /** The output of this event-loop iteration, which is flushed in one write at its end. */
  private @Nullable ByteBuf unwritten;

  /** How many whole texts have arrived. */
  private long texts;

  SocketConnection(LoopEnvironment environment, URI server, Environment.Listener listener) {
    this.environment = environment;
    this.server = environment.transport().urlOf(server);
    this.listener = listener;
    this.receiver = listener::onMessage;
    ChannelFuture connecting =
        new Bootstrap()
            .group(environment.loop())
            .channel(environment.transport().channelType())
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(environment.transport().isSecure() ? behindTls() : this)
            .connect(server.getHost(), server.getPort());
    this.channel = connecting.channel();
    connecting.addListener(
        attempt -> {
          if (!attempt.isSuccess()) {
            // Report this later, because even an immediate failure must not reach a link that is
            // still being constructed.
            environment.schedule(0, () -> listener.onClosed(String.valueOf(attempt.cause())));
          }
        });
  }

  private ChannelHandler behindTls() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel made) {
        made.pipeline().addLast(environment.transport().tlsTo(server), SocketConnection.this);
      }
    };
  }

  @Override
  public void send(String json) {
    send(WebSocketFrames.TEXT, json.getBytes(UTF_8));
  }

  private void send(int opcode, byte[] payload) {
    ByteBuf buffer = unwritten;
    if (buffer == null) {
      environment.loop().execute(writer);
      buffer = channel.alloc().directBuffer(FIRST_BUFFER_BYTES);
      unwritten = buffer;
    }
    WebSocketFrames.write(buffer, opcode, payload);
  }

  private void write() {
    ByteBuf buffer = unwritten;
    unwritten = null;
    if (buffer != null) {
      channel.writeAndFlush(buffer, channel.voidPromise());
    }
  }

  @Override
  public void http(long ref, String method, String path, String body) {
    Transport transport = environment.transport();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(server + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + transport.currentToken())
            .timeout(HTTP_TIMEOUT)
            .build();
    transport
        .http()
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(SocketConnection::answerIn)
        .exceptionally(
            failure ->
                ServerMessage.local("unknown", ServerLink.UNREACHABLE, server + ": " + failure))
        .thenAccept(
            answer -> {
              answer.type = "answer";
              answer.ref = ref;
              environment.loop().execute(() -> listener.onMessage(answer));
            });
  }

  private static ServerMessage answerIn(HttpResponse<String> response) {
    if (response.statusCode() == 200
        && response.headers().firstValue("Content-Type").orElse("").startsWith("text/csv")) {
      var table = new ServerMessage();
      table.state = response.body();
      return table;
    }
    var answers = new ArrayList<ServerMessage>();
    ServerMessage.parse(response.body(), answers::add);
    ServerMessage answer = answers.get(0);
    boolean fromProxy = response.statusCode() >= 300 && answer.reason.isEmpty();
    return fromProxy
        ? ServerMessage.local(
            "unknown", ServerLink.UNREACHABLE, "HTTP status " + response.statusCode())
        : answer;
  }

  @Override
  public void close() {
    // The channel is unregistered if the process had no file descriptor for it.
    if (channel.isRegistered()) {
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    String request = frames.upgrade(server.getAuthority(), server.getRawPath() + "/v1/ws");
    context.writeAndFlush(ByteBufUtil.writeAscii(context.alloc(), request));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    long textsBefore = texts;
    frames.onBytes(bytes);
    if (texts == textsBefore) {
      listener.onPartialMessage();
    }
  }

  @Override
  public void onOpen() {
    hello();
  }

  @Override
  public void hello() {
    String token = Json.quoted(environment.transport().currentToken());
    send("{\"type\":\"hello\",\"ref\":" + ServerLink.HELLO_REF + ",\"token\":" + token + '}');
  }

  @Override
  public void onText(byte[] bytes, int from, int to) {
    texts++;
    ServerMessage.parse(bytes, from, to, receiver);
  }

  @Override
  public void onPing(byte[] payload) {
    send(WebSocketFrames.PONG, payload);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.onClosed("the connection was closed");
  }

  /**
   * Closes at once, because processing frames after an unreadable one would leave a gap in a watch.
   */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    listener.onClosed(cause.toString());
  }
}
