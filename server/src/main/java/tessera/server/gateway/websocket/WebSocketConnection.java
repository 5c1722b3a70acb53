package tessera.server.gateway.websocket;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.server.auth.Rights;
import tessera.server.gateway.connection.ConnectionDrainer;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.RequestCharge;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.connection.SlowReaderGuard;
import tessera.server.gateway.connection.SlowSenderGuard;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.RequestJsonReader;
import tessera.server.gateway.json.RequestKind;
import tessera.server.gateway.json.ResponseJson;
import tessera.server.runtime.ServiceLane;

/**
 * One WebSocket connection. It authenticates the client and dispatches its requests. A request for
 * which there is no memory is refused, so that a ping behind it is still answered.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // A failed write closes the channel.
final class WebSocketConnection extends SimpleChannelInboundHandler<WebSocketFrame>
    implements ShortFrameReader.Receiver {
  /** The event upon which a connection checks its token again. */
  public static final Object KEYS_CHANGED = new Object();

  private static final Logger LOG = LoggerFactory.getLogger(WebSocketConnection.class);
  private static final long HELLO_WITHIN_MILLIS = 30_000;

  /** How often a token is compared with the wall clock. Servers' clocks may differ by as much. */
  private static final long EXPIRY_CHECK_MILLIS = 5_000;

  /** One frame can hold thousands of hellos, and each may cost the loop a signature check. */
  private static final int MAX_FAILED_HELLOS = 16;

  /** A token up to this length is part of what every connection is reckoned to take. */
  private static final int USUAL_TOKEN_CHARS = 2 << 10;

  /** A token is kept as text, and as the objects of its rights. */
  private static final int BYTES_PER_TOKEN_CHAR = 4;

  private final Channel channel;
  private final SecurityConfig securityConfig;
  private final WebSocketLoop loop;
  private final ServiceBridge bridge;
  private final ConnectionMemoryBudget.Account inFlight;
  private final ConnectionMemoryBudget.Account longLived;
  private final WebSocketSender sender;
  private final ConnectionWatches watches;
  private final PresenceSubscriptions presenceSubscriptions;
  private final StallDetector.Stamper stamper;
  private final Consumer<ClientRequest> onMessage = this::onMessage;
  private @Nullable RequestValidator bearer;
  private String token = "";
  private int hellosFailed;
  private Future<?> deadline;
  private boolean closing;

  public WebSocketConnection(
      Channel channel,
      SecurityConfig securityConfig,
      WebSocketLoop loop,
      StallDetector.Stamper stamper) {
    GatewayResources resources = loop.resources;
    this.channel = channel;
    this.securityConfig = securityConfig;
    this.loop = loop;
    this.bridge = loop.bridge;
    this.inFlight = resources.inFlight.newAccount();
    this.sender = new WebSocketSender(channel, loop, this::closeAsTooSlow);
    this.longLived = resources.watches.newAccount();
    this.watches = new ConnectionWatches(loop.feeds, sender, longLived);
    this.presenceSubscriptions = new PresenceSubscriptions(channel, bridge, sender, longLived);
    this.stamper = stamper;
    this.deadline = closeIn(HELLO_WITHIN_MILLIS, "unauthorized: send a hello with a good token");
  }

  /** Returns the decoder for this connection's frames. */
  public FrameDecoder newDecoder(SlowSenderGuard.Intake intake) {
    return new FrameDecoder(intake, loop.shortFrames, this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof TextWebSocketFrame) {
      onText(ByteBufUtil.getBytes(frame.content()), frame.content().readableBytes());
    } else if (frame instanceof PingWebSocketFrame) {
      sender.writeBuffer().pong(frame.content());
    } else if (frame instanceof CloseWebSocketFrame) {
      close(WebSocketCloseStatus.NORMAL_CLOSURE, "");
    } else if (frame instanceof BinaryWebSocketFrame) {
      close(WebSocketCloseStatus.INVALID_MESSAGE_TYPE, "malformed: send JSON in text frames");
    }
  }

  @Override
  public void onText(byte[] utf8, int length) {
    RequestJsonReader.readFrame(utf8, length, onMessage);
  }

  private void onMessage(ClientRequest message) {
    if (sender.isClosed()) {
      return;
    }
    try {
      message.requireSound();
      dispatch(message);
    } catch (RequestDeniedException denial) {
      sender.answer(message.ref, new Reply(denial.answer(), null));
      if (stamper.hasRefused()) {
        close(
            WebSocketCloseStatus.TRY_AGAIN_LATER,
            "stalled: this server was stalled; connect again");
      }
    }
  }

  private void dispatch(ClientRequest message) {
    String ref = message.ref;
    if (ref == null) {
      throw RequestDeniedException.malformed(
          "a request needs \"ref\", a number that its answer will repeat");
    }
    long nowMillis = securityConfig.clock().millis();
    String type = String.valueOf(message.type);
    RequestKind kind = RequestKind.ofMessage(type);
    if (kind != null) {
      kind.requireKnownFields(message);
    }
    switch (type) {
      case "hello" -> onHello(ref, message.token, nowMillis);
      case "ping" -> sender.ok(ref, json -> json.field("time", nowMillis));
      case "edit" -> submit(ref, bearer(nowMillis).edit(message, nowMillis, stamper), message);
      case "read" -> submit(ref, bearer(nowMillis).read(message), message);
      case "history" -> submit(ref, bearer(nowMillis).history(message), message);
      case "retention" -> submit(ref, bearer(nowMillis).retention(message), message);
      case "cluster" -> {
        bearer(nowMillis);
        listServers(ref, chargeFor(message));
      }
      case "presence" ->
          presenceSubscriptions.announce(
              ref, bearer(nowMillis).presence(message), watches.boards(), chargeFor(message));
      case "watch" ->
          watches.watch(
              ref,
              bearer(nowMillis).readable(message.board),
              RequestValidator.optional(message.after),
              RequestValidator.eraOf(message),
              message.local);
      case "unwatch" -> {
        bearer(nowMillis);
        watches.cancel(RequestValidator.boardId(message.board));
        presenceSubscriptions.leave(RequestValidator.boardId(message.board));
        sender.ok(ref, json -> {});
      }
      default ->
          throw RequestDeniedException.malformed(
              "\"type\" must be hello, edit, read, history, retention, watch, unwatch, presence, cluster or ping");
    }
  }

  /** A later hello renews the token, and keeps the watches if it may read them all. */
  private void onHello(String ref, @Nullable String token, long nowMillis) {
    if (token == null) {
      throw RequestDeniedException.unauthorized("a hello needs \"token\", from `tessera token`");
    }
    if (++hellosFailed > MAX_FAILED_HELLOS) {
      close(WebSocketCloseStatus.POLICY_VIOLATION, "unauthorized: too many bad tokens");
      return;
    }
    RequestValidator renewed = RequestValidator.of(securityConfig.tokens(), token);
    hellosFailed = 0;
    watches.boards().forEach(renewed::readable);
    presenceSubscriptions.boards().forEach(renewed::readable);
    String text = token.strip();
    long moreBytes = chargeForToken(text) - chargeForToken(this.token);
    if (moreBytes > 0 && !longLived.hasRoomFor(moreBytes)) {
      sender.answer(ref, bridge.overloaded("this server holds too many long tokens; try another"));
      return;
    }
    longLived.charge(moreBytes);
    this.token = text;
    bearer = renewed;
    sender.onAuthenticated();
    Rights rights = renewed.rights();
    deadline.cancel(false);
    closeAtExpiry(rights, securityConfig.tokens().millisLeft(rights, nowMillis));
    sender.ok(
        ref,
        json ->
            json.field("time", nowMillis)
                .field("subject", rights.subject())
                .field("follows", true)
                .field("expiresAt", rights.expiresAtMillis()));
  }

  private static long chargeForToken(String token) {
    return (long) BYTES_PER_TOKEN_CHAR * Math.max(0, token.length() - USUAL_TOKEN_CHARS);
  }

  private RequestCharge chargeFor(ClientRequest message) {
    return new RequestCharge(inFlight, subject(), message.bytes);
  }

  private String subject() {
    return bearer == null ? "" : bearer.rights().subject();
  }

  /** Verifies the token again. Revoking it, or withdrawing its key, must end its watches too. */
  private void onKeysChanged() {
    try {
      if (bearer != null) {
        RequestValidator.of(securityConfig.tokens(), token);
      }
    } catch (RequestDeniedException withdrawn) {
      boolean isRevoked =
          withdrawn.answer() instanceof Answer.Invalid it
              && it.reason() == Answer.Invalid.Reason.REVOKED;
      close(
          WebSocketCloseStatus.POLICY_VIOLATION,
          "unauthorized: the token is " + (isRevoked ? "revoked" : "no longer good"));
    }
  }

  private RequestValidator bearer(long nowMillis) {
    if (bearer == null) {
      throw RequestDeniedException.unauthorized(
          "first send {\"type\": \"hello\", \"ref\": 1, \"token\": ...}");
    }
    if (securityConfig.tokens().hasExpired(bearer.rights(), nowMillis)) {
      throw RequestDeniedException.unauthorized(
          "the token has expired; get a new one from `tessera token`");
    }
    return bearer;
  }

  private void submit(String ref, Request request, ClientRequest message) {
    long timeoutMillis = RequestValidator.timeoutMillis(message);
    ServiceLane lane = bridge.thread().laneFor(request);
    Reply early = closing ? ConnectionDrainer.REFUSAL : lane.earlyRefusal(request);
    if (early != null) {
      sender.answer(ref, early);
      return;
    }
    if (message.sha256 && request instanceof Request.Read) {
      Consumer<Reply> answer = reply -> sender.answer(ref, sender.unlessBacklogged(reply));
      bridge.submit(
          request, timeoutMillis, chargeFor(message), bridge.addingSha256(timeoutMillis, answer));
      return;
    }
    int bytes = message.bytes + RequestCharge.OVERHEAD_BYTES;
    if (!inFlight.hasRoomFor(bytes, subject())) {
      sender.answer(ref, bridge.tooManyInFlight());
      return;
    }
    new SubmittedRequest(bridge, sender, inFlight, bytes, ref, request, timeoutMillis).submit(lane);
  }

  /**
   * The answer names this server too, since a client may know it by a different URL than the one it
   * advertises.
   */
  private void listServers(String ref, RequestCharge charge) {
    record Listing(long cluster, int format, ServerId server, List<Service.ServerInfo> servers) {}
    bridge.<Listing>inquire(
        (service, found, failed) ->
            service.servers(
                all ->
                    found.accept(
                        new Listing(service.cluster(), service.format(), service.name(), all)),
                failed),
        found -> ResponseJson.bytesOfServers(found.servers()),
        charge,
        found ->
            sender.ok(
                ref,
                json -> {
                  json.field("id", Long.toHexString(found.cluster()));
                  json.field("server", found.server().name());
                  ResponseJson.cluster(
                      json, found.format(), found.servers(), securityConfig::urlOf);
                }),
        refusal -> sender.answer(ref, refusal));
  }

  /**
   * Closes the connection once that much monotonic time has passed, or earlier if the wall clock
   * passes the token's expiry. The wall clock may have been behind when the hello arrived. The same
   * timer keeps a quiet connection alive.
   */
  private void closeAtExpiry(Rights rights, long leftMillis) {
    long waitMillis = Math.min(leftMillis, EXPIRY_CHECK_MILLIS);
    Runnable check =
        () -> {
          if (waitMillis == leftMillis
              || securityConfig.tokens().hasExpired(rights, securityConfig.clock().millis())) {
            close(WebSocketCloseStatus.POLICY_VIOLATION, "unauthorized: the token has expired");
          } else {
            sender.writeBuffer().onTimePassed(waitMillis);
            closeAtExpiry(rights, leftMillis - waitMillis);
          }
        };
    deadline = channel.eventLoop().schedule(check, waitMillis, TimeUnit.MILLISECONDS);
  }

  private Future<?> closeIn(long millis, String reason) {
    return channel
        .eventLoop()
        .schedule(
            () -> close(WebSocketCloseStatus.POLICY_VIOLATION, reason),
            millis,
            TimeUnit.MILLISECONDS);
  }

  private void closeAsTooSlow() {
    close(
        WebSocketCloseStatus.POLICY_VIOLATION,
        "too_slow: events were not read in time; connect again, and watch with \"after\"");
  }

  private void close(WebSocketCloseStatus status, String reason) {
    sender.writeBuffer().close(status, reason);
    watches.cancelAll();
    presenceSubscriptions.leaveAll();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      sender.writeBuffer().onWritable();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      channel.close();
    } else if (event.equals(SlowReaderGuard.STALLED)) {
      sender.tooSlow();
    } else if (event == ConnectionDrainer.Stage.LEAVING) {
      sender.announce("leaving");
    } else if (event == ConnectionDrainer.Stage.CLOSING) {
      closing = true;
    } else if (event == ConnectionDrainer.Stage.CLOSED) {
      close(
          WebSocketCloseStatus.ENDPOINT_UNAVAILABLE,
          "leaving: this server is stopping; connect to another");
    } else if (event.equals(KEYS_CHANGED)) {
      onKeysChanged();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    deadline.cancel(false);
    watches.cancelAll();
    presenceSubscriptions.leaveAll();
    sender.writeBuffer().discard();
    inFlight.abandon(subject());
    longLived.release(chargeForToken(token));
    token = "";
    bearer = null;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      close(WebSocketCloseStatus.MESSAGE_TOO_BIG, "too_large: a frame is at most 8 MiB");
      return;
    }
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.error("Closing the WebSocket from {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }
}
