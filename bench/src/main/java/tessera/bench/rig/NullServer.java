package tessera.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A fake cluster, against which the generator's own cost and lateness are measured. It numbers each
 * board's edits, confirms them at once and notifies the watchers. It stores no board state, so if
 * it stalls for long enough that clients fail over, their checks will fail. It parses requests only
 * in the exact form that the Java client sends.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A connection that fails is the client's to notice.
public final class NullServer {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int MAX_WRITES_PER_FLUSH = 256;

  private final Map<String, Board> boards = new ConcurrentHashMap<>();
  private final URI url;

  private NullServer(URI url) {
    this.url = url;
  }

  /** Never returns. */
  public static void serve(URI url, int threads) throws InterruptedException {
    var nullServer = new NullServer(url);
    new ServerBootstrap()
        .group(new MultiThreadIoEventLoopGroup(threads, EpollIoHandler.newFactory()))
        .channel(EpollServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true),
                        new HttpServerCodec(),
                        new HttpObjectAggregator(MAX_MESSAGE_BYTES),
                        new WebSocketServerProtocolHandler("/v1/ws", null, true, MAX_MESSAGE_BYTES),
                        nullServer.new Connection());
              }
            })
        .bind(url.getHost(), url.getPort())
        .sync()
        .channel()
        .closeFuture()
        .sync();
  }

  private static final class Board {
    private final List<Channel> watchers = new ArrayList<>();
    private long seq;

    synchronized void watch(Channel watcher) {
      watchers.add(watcher);
    }

    synchronized long apply(String id, String client, String n, String ops) {
      seq++;
      String event =
          ("{\"type\":\"edit\",\"board\":\"" + id + "\",\"seq\":" + seq + ",\"view\":1")
              + (",\"hash\":\"0123456789abcdef01234567" + seq + "\",\"client\":" + client)
              + (",\"n\":" + n + ",\"subject\":\"bench\",\"ops\":" + ops + '}');
      // Always through the queue, or an event from the watcher's own thread would overtake others.
      watchers.forEach(watcher -> watcher.eventLoop().execute(() -> send(watcher, event)));
      return seq;
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof TextWebSocketFrame frame) {
        String request = frame.content().toString(UTF_8);
        String fields = answer(request, context.channel());
        send(
            context.channel(),
            "{\"type\":\"answer\",\"ref\":" + field(request, "ref") + ',' + fields + '}');
      } else if (message instanceof FullHttpRequest request) {
        String body =
            request.uri().equals("/v1/cluster")
                ? "{\"servers\":[{\"name\":\"sink\",\"url\":\"" + url + "\"}]}"
                : request.uri().equals("/metrics") ? "" : "{}";
        var response =
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.OK,
                ByteBufUtil.writeUtf8(context.alloc(), body));
        HttpUtil.setContentLength(response, body.length());
        context.writeAndFlush(response);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private String answer(String request, Channel from) {
    String type = field(request, "type");
    if (type.equals("\"edit\"")) {
      return confirm(request);
    } else if (type.equals("\"watch\"")) {
      board(field(request, "board").replace("\"", "")).watch(from);
    } else if (type.equals("\"read\"") && !request.contains("atLeast")) {
      return "\"status\":\"invalid\",\"reason\":\"sink\",\"message\":\"a sink keeps no state\"";
    }
    return "\"status\":\"ok\",\"time\":" + System.currentTimeMillis();
  }

  /** The boards come last, and only a board's operations end in <code>}]</code>. */
  private String confirm(String edit) {
    var seqs = new StringJoiner(",", "\"status\":\"confirmed\",\"seqs\":{", "}");
    int at = edit.indexOf("\"boards\":{") + "\"boards\":".length();
    while (edit.charAt(at) != '}') {
      int colon = edit.indexOf(':', at);
      String id = edit.substring(at + 2, colon - 1);
      at = edit.indexOf("}]", colon) + 2;
      String ops = edit.substring(colon + 1, at);
      long seq = board(id).apply(id, field(edit, "client"), field(edit, "n"), ops);
      seqs.add('"' + id + "\":" + seq);
    }
    return seqs.toString();
  }

  private Board board(String id) {
    return boards.computeIfAbsent(id, unused -> new Board());
  }

  private static String field(String request, String name) {
    int from = request.indexOf('"' + name + "\":") + name.length() + 3;
    int to = request.indexOf(',', from);
    return request.substring(from, to < 0 ? request.length() - 1 : to);
  }

  private static void send(Channel channel, String json) {
    channel.writeAndFlush(new TextWebSocketFrame(ByteBufUtil.writeUtf8(channel.alloc(), json)));
  }
}
