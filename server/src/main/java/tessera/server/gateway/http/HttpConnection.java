package tessera.server.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_KEY;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_VERSION;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.LinkedList;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.StallDetector;
import tessera.server.gateway.connection.ArrivalClock;
import tessera.server.gateway.connection.ConnectionDrainer;
import tessera.server.gateway.connection.SlowReaderGuard;
import tessera.server.gateway.connection.SlowSenderGuard;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.RequestKind;
import tessera.server.gateway.websocket.WebSocketConnection;

/**
 * One HTTP/1.1 connection, until it closes or becomes a WebSocket.
 *
 * <p>Pipelined requests are served one after another, each once the last response is written. That
 * keeps responses in order, and bounds a connection's memory to one read and one response. The wait
 * counts towards their timeouts, and ends with them ({@link PipelineTimeouts}).
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements SlowSenderGuard.Holder, ConnectionDrainer.ClosesAfterLastAnswer {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /**
   * Longer than any request may take. A balancer must be the one to close an idle connection, or it
   * may send a request into one that is closing, and Google's waits for 600 s.
   */
  private static final int MAX_IDLE_SECONDS = 660;

  /**
   * An oversize body is read and discarded up to this size, because a client that is disconnected
   * never sees the 413.
   */
  private static final long MAX_DISCARDED_BYTES = 128 << 20;

  /** A request, as far as it has arrived. */
  private static final class Incoming {
    final HttpRequest head;
    final long headBytes;
    final int maxBytes;
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    long bytes;
    long arrivalNanos;
    boolean keepAlive;
    @Nullable Future<?> endOfWait;
    @Nullable RequestDeniedException denial;

    Incoming(HttpRequest head) {
      this.head = head;
      this.headBytes = HttpRequestReader.heldBytes(head);
      this.maxBytes = HttpRoutes.maxBodyBytes(head);
      this.keepAlive = HttpUtil.isKeepAlive(head);
    }

    /** The body's buffer grows by doubling, and later there is a parsed copy of the body. */
    long heldBytes() {
      long held = Math.min(bytes, maxBytes);
      return headBytes + held + Math.min(held, RequestKind.MAX_LARGE_BYTES / 2);
    }

    void stopWaiting() {
      if (endOfWait != null) {
        endOfWait.cancel(false);
      }
    }

    byte[] takeBody() {
      byte[] taken = body.toByteArray();
      body = new ByteArrayOutputStream(0);
      return taken;
    }
  }

  private final HttpRoutes routes;
  private final OriginPolicy origins;
  private final HttpRequestReader decoder;
  private final SlowSenderGuard.Intake intake;
  private final HttpAccounts accounts;
  private final StallDetector.Stamper stamper;
  private final ArrivalClock arrivals;
  private final Supplier<WebSocketConnection> webSocket;

  /** An array would keep the size of the longest pipeline, for which nothing is charged. */
  @SuppressWarnings("JdkObsolete")
  private final Queue<Incoming> waiting = new LinkedList<>();

  private @Nullable Incoming arriving;
  private boolean serving;

  /** The request that is being served, until its response is written. */
  private @Nullable Incoming unanswered;

  /** The memory held by the requests that are waiting or being served. */
  private long arrivedBytes;

  private boolean inputEnded;
  private boolean leaving;

  public HttpConnection(
      HttpRoutes routes,
      OriginPolicy origins,
      HttpRequestReader decoder,
      SlowSenderGuard.Intake intake,
      HttpAccounts accounts,
      StallDetector.Stamper stamper,
      ArrivalClock arrivals,
      Supplier<WebSocketConnection> webSocket) {
    this.routes = routes;
    this.origins = origins;
    this.decoder = decoder;
    this.intake = intake;
    this.accounts = accounts;
    this.stamper = stamper;
    this.arrivals = arrivals;
    this.webSocket = webSocket;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .pipeline()
        .addFirst(new IdleStateHandler(true, 0, 0, MAX_IDLE_SECONDS, TimeUnit.SECONDS));
  }

  /** A request that the service has yet to answer refers to this object, but needs no other. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    waiting.forEach(Incoming::stopWaiting);
    waiting.clear();
    arriving = null;
    accounts.onEnded();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (inputEnded) {
      return;
    }
    if (part instanceof HttpRequest head) {
      arriving = new Incoming(head);
    }
    Incoming request = arriving;
    if (request == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      giveUp(context, request, unreadable(part.decoderResult().cause()));
    } else if (part instanceof HttpContent content) {
      onContent(context, request, content);
    } else if (HttpUtil.is100ContinueExpected(request.head)) {
      if (HttpUtil.getContentLength(request.head, 0L) > request.maxBytes) {
        giveUp(context, request, RequestDeniedException.tooLarge(request.maxBytes));
      } else if (!serving && waiting.isEmpty()) {
        context.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    account();
  }

  private void account() {
    intake.hold(
        decoder.heldBytes() + arrivedBytes + (arriving == null ? 0 : arriving.heldBytes()),
        !serving && waiting.isEmpty() && (arriving != null || decoder.isInsideRequest()));
  }

  private void onContent(ChannelHandlerContext context, Incoming request, HttpContent content) {
    ByteBuf bytes = content.content();
    request.bytes += bytes.readableBytes();
    if (request.bytes <= request.maxBytes) {
      request.body.writeBytes(ByteBufUtil.getBytes(bytes));
    } else {
      request.denial = RequestDeniedException.tooLarge(request.maxBytes);
    }
    if (content instanceof LastHttpContent) {
      enqueue(context, request);
    } else if (request.bytes > MAX_DISCARDED_BYTES) {
      giveUp(context, request, RequestDeniedException.tooLarge(request.maxBytes));
    }
  }

  private static RequestDeniedException unreadable(Throwable cause) {
    return RequestDeniedException.malformed(
        cause instanceof TooLongHttpLineException || cause instanceof TooLongHttpHeaderException
            ? "the URL is over 4 KiB, or the headers are over 32 KiB"
            : "this is not HTTP/1.1; check the request's first line, its headers and its length");
  }

  /** Answers with an error and closes, since the start of the next request cannot be found. */
  private void giveUp(
      ChannelHandlerContext context, Incoming request, RequestDeniedException denial) {
    request.denial = denial;
    request.keepAlive = false;
    enqueue(context, request);
  }

  private void enqueue(ChannelHandlerContext context, Incoming request) {
    arriving = null;
    inputEnded |= !request.keepAlive;
    request.arrivalNanos = arrivals.arrivalNanos();
    waiting.add(request);
    arrivedBytes += request.heldBytes();
    intake.onRequestFinished();
    if (serving) {
      request.endOfWait =
          arrivals.afterWaiting(
              PipelineTimeouts.millisOf(request.head, request.body.toByteArray()),
              () -> expireThrough(context, request));
    }
    serveNext(context);
  }

  /** Ends the timeouts of a waiting request and of all that came before it. */
  private void expireThrough(ChannelHandlerContext context, Incoming last) {
    for (Incoming request : waiting) {
      request.stopWaiting();
      request.arrivalNanos -= TimeUnit.SECONDS.toNanos(MAX_IDLE_SECONDS);
      if (request.equals(last)) {
        break;
      }
    }
    if (unanswered != null) {
      respond(context, unanswered, HttpResponses.of(PipelineTimeouts.replyTo(unanswered.head)));
    }
  }

  private void serveNext(ChannelHandlerContext context) {
    Incoming request = serving ? null : waiting.poll();
    setReading(context, waiting.isEmpty());
    if (request == null) {
      if (inputEnded && !serving) {
        context.close();
      }
      return;
    }
    serving = true;
    unanswered = request;
    request.stopWaiting();
    if (request.denial != null) {
      respond(context, request, HttpResponses.of(request.denial));
    } else if (!origins.permit(request.head)) {
      respond(context, request, HttpResponses.of(origins.denial(request.head)));
    } else if (OriginPolicy.isPreflight(request.head)) {
      respond(context, request, OriginPolicy.preflight());
    } else if (leaving && HttpRoutes.asksReadiness(request.head)) {
      respond(context, request, HttpResponses.of(ConnectionDrainer.REFUSAL));
    } else if (isUpgrade(request.head)) {
      upgrade(context, request.head);
    } else {
      var call =
          new HttpRoutes.Call(
              request.head,
              request.takeBody(),
              request.heldBytes(),
              stamper,
              accounts,
              response -> respond(context, request, response));
      arrivals.handle(request.arrivalNanos, () -> routes.serve(call));
    }
  }

  /** While reading is off, the client's later requests wait in the socket. */
  private void setReading(ChannelHandlerContext context, boolean isReading) {
    stamper.setReading(isReading, System.nanoTime());
    // Epoll no longer watches a socket whose input has ended, and throws if it is asked to.
    if (!isInputShutdown(context)) {
      context.channel().config().setAutoRead(isReading);
    }
  }

  private static boolean isInputShutdown(ChannelHandlerContext context) {
    return context.channel() instanceof DuplexChannel duplex && duplex.isInputShutdown();
  }

  private void respond(ChannelHandlerContext context, Incoming request, FullHttpResponse response) {
    if (!request.equals(unanswered)) {
      response.release(); // It was cut short.
      return;
    }
    unanswered = null;
    origins.share(request.head, response);
    boolean asksToClose = !HttpUtil.isKeepAlive(response) && arriving == null;
    response.headers().remove(CONNECTION);
    if ((leaving || stamper.hasRefused() || asksToClose) && waiting.isEmpty()) {
      // The client's next connection may be balanced to another server, and will hold no stale
      // bytes.
      request.keepAlive = false;
      inputEnded = true;
    }
    if (!request.keepAlive) {
      response.headers().set(CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.head.protocolVersion().isKeepAliveDefault()) {
      response.headers().set(CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    if (request.head.method().equals(HttpMethod.HEAD)) {
      response.content().clear();
    }
    arrivedBytes -= request.heldBytes();
    int bytes = response.content().readableBytes();
    accounts.unsent.charge(bytes);
    context
        .writeAndFlush(response)
        .addListener(written -> accounts.unsent.release(bytes))
        .addListener(written -> onWritten(context, written.isSuccess()));
  }

  private void onWritten(ChannelHandlerContext context, boolean success) {
    if (!success) {
      context.close();
    } else if (waiting.isEmpty()) {
      resume(context);
    } else {
      // This is deferred, or many pipelined requests that are answered at once would overflow the
      // stack.
      context.executor().execute(() -> resume(context));
    }
  }

  private void resume(ChannelHandlerContext context) {
    serving = false;
    account();
    serveNext(context);
  }

  private static boolean isUpgrade(HttpRequest head) {
    HttpHeaders headers = head.headers();
    return headers.contains(UPGRADE, HttpHeaderValues.WEBSOCKET, true)
        && headers.containsValue(CONNECTION, HttpHeaderValues.UPGRADE, true)
        && headers.contains(SEC_WEBSOCKET_VERSION, "13", false)
        && headers.contains(SEC_WEBSOCKET_KEY)
        && head.method().equals(HttpMethod.GET)
        && HttpRoutes.asksWebSocket(head);
  }

  private void upgrade(ChannelHandlerContext context, HttpRequest head) {
    if (isInputShutdown(context)) {
      context.close(); // The WebSocket would never be told that its client has gone.
      return;
    }
    var request =
        new DefaultFullHttpRequest(
            head.protocolVersion(), head.method(), head.uri(), Unpooled.EMPTY_BUFFER);
    request.headers().set(head.headers());
    setReading(context, true);
    context.pipeline().remove(IdleStateHandler.class);
    WebSocketConnection upgraded = webSocket.get();
    context.pipeline().remove(this).addLast(upgraded);
    new WebSocketServerHandshaker13(HttpRoutes.WEBSOCKET_PATH, null, false, 0) {
      @Override
      protected WebSocketFrameDecoder newWebsocketDecoder() {
        return upgraded.newDecoder(intake);
      }
    }.handshake(context.channel(), request);
    intake.hold(0, false);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      // Netty looks at the progress of a long download only from its second event on.
      if (!(serving && idle.isFirst())) {
        context.close();
      }
    } else if (event.equals(SlowReaderGuard.STALLED)) {
      context.close();
    } else if (event == ConnectionDrainer.Stage.LEAVING) {
      leaving = true;
    } else if (event instanceof ChannelInputShutdownEvent
        || event instanceof ConnectionDrainer.Stage) {
      inputEnded = true;
      serveNext(context);
      accounts
          .onEnded(); // A client that has hung up looks like one that has only finished sending.
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Input that TLS could not decode is the client's mistake, and logging it could leak a token.
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.error("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }
}
