package tessera.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;

/** A WebSocket to one server, and HTTP to the same server for what the WebSocket lacks. */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails closes the channel.
final class SocketConnection extends SimpleChannelInboundHandler<TextWebSocketFrame>
    implements Environment.Connection {
  /** A board's 16 MiB, with room for JSON's escapes and for whatever shares its frame. */
  private static final int MAX_FRAME_BYTES = 128 << 20;

  private static final int MAX_HANDSHAKE_BYTES = 8 << 10;
  private static final int MAX_WRITES_PER_FLUSH = 256;
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(6);

  private final LoopEnvironment environment;
  private final URI server;
  private final Environment.Listener listener;
  private final Channel channel;

  SocketConnection(LoopEnvironment environment, URI server, Environment.Listener listener) {
    this.environment = environment;
    this.server = server;
    this.listener = listener;
    ChannelFuture connecting =
        new Bootstrap()
            .group(environment.loop())
            .channel(environment.transport().channelType())
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    addHandlers(socket);
                  }
                })
            .connect(server.getHost(), server.getPort());
    this.channel = connecting.channel();
    connecting.addListener(
        attempt -> {
          if (!attempt.isSuccess()) {
            // Later, since even a failure at once must not reach a link that is still being made.
            environment.schedule(0, () -> listener.onClosed(String.valueOf(attempt.cause())));
          }
        });
  }

  private void addHandlers(SocketChannel socket) {
    var config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://" + server.getAuthority() + "/v1/ws")
            .maxFramePayloadLength(MAX_FRAME_BYTES)
            .withUTF8Validator(false) // Decoding reads every byte anyway.
            .forceCloseTimeoutMillis(0)
            .build();
    socket
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true),
            new HttpClientCodec(),
            new HttpObjectAggregator(MAX_HANDSHAKE_BYTES),
            new WebSocketClientProtocolHandler(config),
            new WebSocketFrameAggregator(MAX_FRAME_BYTES),
            this);
  }

  @Override
  public void send(String json) {
    channel.writeAndFlush(new TextWebSocketFrame(ByteBufUtil.writeUtf8(channel.alloc(), json)));
  }

  @Override
  public void http(long ref, String method, String path, String body) {
    Transport transport = environment.transport();
    HttpRequest request =
        HttpRequest.newBuilder(server.resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + transport.token().get())
            .timeout(HTTP_TIMEOUT)
            .build();
    transport
        .http()
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(SocketConnection::answerIn)
        .exceptionally(
            failure -> Message.local("unknown", Link.UNREACHABLE, server + ": " + failure))
        .thenAccept(
            answer -> {
              answer.type = "answer";
              answer.ref = ref;
              environment.loop().execute(() -> listener.onMessage(answer));
            });
  }

  private static Message answerIn(HttpResponse<String> response) {
    var answers = new ArrayList<Message>();
    Message.parse(response.body(), answers::add);
    Message answer = answers.get(0);
    boolean fromProxy = response.statusCode() >= 300 && answer.reason.isEmpty();
    return fromProxy
        ? Message.local("unknown", Link.UNREACHABLE, "HTTP status " + response.statusCode())
        : answer;
  }

  @Override
  public void close() {
    // It is not, if the process had no file descriptor for it.
    if (channel.isRegistered()) {
      channel.close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      String token = Json.quoted(environment.transport().token().get());
      send("{\"type\":\"hello\",\"ref\":" + Link.HELLO_REF + ",\"token\":" + token + '}');
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
    Message.parse(frame.text(), listener::onMessage);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.onClosed("the connection was closed");
  }

  /** At once: the frames that follow one that was not understood would leave a gap in a watch. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    listener.onClosed(cause.toString());
  }
}
