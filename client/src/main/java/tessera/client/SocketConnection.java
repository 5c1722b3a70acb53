package tessera.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A WebSocket to one server, plus HTTP for the requests that the WebSocket API does not offer. */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails closes the channel.
final class SocketConnection extends SimpleChannelInboundHandler<TextWebSocketFrame>
    implements Environment.Connection {
  /** A board's 16 MiB, with room for JSON's escapes and for whatever shares its frame. */
  private static final int MAX_MESSAGE_BYTES = 128 << 20;

  private static final int MAX_HANDSHAKE_BYTES = 8 << 10;

  private final LoopEnvironment environment;
  private final URI server;
  private final Environment.Listener listener;
  private final Consumer<ServerMessage> receiver;
  private final Runnable flusher = this::flush;
  private final Channel channel;
  private final Map<Long, HttpExchange> exchanges = new HashMap<>(0);

  /** What is sent in one turn of the event loop is flushed together, at its end. */
  private boolean isFlushDue;

  private boolean hasFailed;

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
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel made) {
                    addHandlers(made.pipeline());
                  }
                })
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

  private void addHandlers(ChannelPipeline pipeline) {
    // TLS passes on only whole records, each of which takes seconds on a slow link.
    pipeline.addLast(new PartialMessages());
    if (environment.transport().isSecure()) {
      pipeline.addLast(environment.transport().tlsTo(server));
    }
    var protocol =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(server + "/v1/ws")
            .generateOriginHeader(false)
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .withUTF8Validator(false)
            .sendCloseFrame(null) // A server that is given up may never take one.
            .handshakeTimeoutMillis(Integer.MAX_VALUE) // The link judges silences.
            .build();
    pipeline.addLast(
        new HttpClientCodec(),
        new HttpObjectAggregator(MAX_HANDSHAKE_BYTES),
        new WebSocketClientProtocolHandler(protocol),
        new WebSocketFrameAggregator(MAX_MESSAGE_BYTES),
        this);
  }

  /** Reports bytes that complete no message, since they show that the server is alive. */
  private final class PartialMessages extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      long textsBefore = texts;
      context.fireChannelRead(bytes);
      if (texts == textsBefore && !hasFailed) {
        listener.onPartialMessage();
      }
    }
  }

  @Override
  public void send(String json) {
    if (!isFlushDue) {
      isFlushDue = true;
      environment.loop().execute(flusher);
    }
    channel.write(new TextWebSocketFrame(json), channel.voidPromise());
  }

  private void flush() {
    isFlushDue = false;
    channel.flush();
  }

  @Override
  public void http(long ref, String method, String path, String body) {
    exchanges.put(
        ref,
        new HttpExchange(
            environment,
            method,
            URI.create(server + path),
            body,
            () -> listener.onHttpProgress(ref),
            answer -> {
              exchanges.remove(ref);
              answer.ref = ref;
              listener.onHttpAnswer(answer);
            }));
  }

  @Override
  public void cancel(long ref) {
    HttpExchange exchange = exchanges.remove(ref);
    if (exchange != null) {
      exchange.cancel();
    }
  }

  @Override
  public void close() {
    exchanges.values().forEach(HttpExchange::cancel);
    exchanges.clear();
    // The channel is unregistered if the process had no file descriptor for it.
    if (channel.isRegistered()) {
      channel.close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      hello();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
    if (!hasFailed) {
      texts++;
      ServerMessage.parse(frame.text(), receiver);
    }
  }

  @Override
  public void hello() {
    String token = Json.quoted(environment.transport().currentToken());
    send("{\"type\":\"hello\",\"ref\":" + ServerLink.HELLO_REF + ",\"token\":" + token + '}');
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
    hasFailed = true;
    listener.onClosed(cause.toString());
  }
}
