package tessera.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tessera.bench.workload.BoardPlan;
import tessera.client.Outcome;
import tessera.client.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Plays the server of a lean planner, over a real socket. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
@SuppressWarnings("FutureReturnValueIgnored")
final class LeanPlannerTest implements OrderChecker.Listener {
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> wrong = new LinkedBlockingQueue<>();
  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
  private final Board north = board("north", 8);
  private final Board south = board("south", 8);
  private final Board wordy = board("wordy", 8 << 20);
  private final LeanClient client;
  private final Planner planner;

  private record Request(Channel channel, JsonNode json) {
    long number(String field) {
      return json.path(field).asLong();
    }

    void answer(String fields) {
      push("{'type':'answer','ref':" + number("ref") + "," + fields + "}");
    }

    void push(String message) {
      channel.writeAndFlush(new TextWebSocketFrame(message.replace('\'', '"')));
    }
  }

  LeanPlannerTest() {
    var placement = new Placement(Map.of("s1", listen()), Map.of());
    client = new LeanClient(loop, List.of(north, south, wordy), placement, "token");
    planner = new LeanPlanner(client, 2);
  }

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void anEditKeepsItsNameThroughARefusalAndALostConnection() throws InterruptedException {
    var outcome = edit(north);
    Request first = requests.take();
    first.answer("'status':'refused','reason':'overloaded','retryAfterMs':3");
    requests.take().channel().close();
    Request third = requests.take();
    third.answer("'status':'confirmed','seqs':{'north':2}");

    assertThat(outcome.join()).isEqualTo(new Outcome.Confirmed(1, Map.of("north", 2L)));
    for (String field : List.of("client", "n", "at", "boards")) {
      assertThat(third.json().get(field)).isNotNull().isEqualTo(first.json().get(field));
    }
    assertThat(client.attempts()).isEqualTo(new Attempts(2, 2, 0));
  }

  @Test
  void aHeldMoveIsTriedUnderANewNumberBeforeTheNextEditOfItsBoards() throws InterruptedException {
    edit(north, south);
    edit(south);
    requests.take().answer("'status':'rejected','reason':'held'");
    Request retry = requests.take();
    retry.answer("'status':'confirmed','seqs':{'north':2,'south':2}");
    Request next = requests.take();

    assertThat(retry.json().path("boards").propertyNames()).containsExactly("north", "south");
    assertThat(List.of(retry.number("n"), next.number("n"), next.number("settled")))
        .containsExactly(2L, 3L, 2L);
  }

  @Test
  void anEarlyEditIsResentOnlyAfterItsPredecessorHasAnOutcome() throws InterruptedException {
    edit(south);
    requests.take(); // The planner now knows that the server takes early edits.
    edit(north);
    edit(north);
    Request first = requests.take();
    Request early = requests.take();
    early.answer("'status':'refused','reason':'out_of_order'");
    first.answer("'status':'refused','reason':'overloaded','retryAfterMs':20");
    Request firstAgain = requests.take();
    firstAgain.answer("'status':'confirmed','seqs':{'north':2}");
    Request earlyAgain = requests.take();

    assertThat(Stream.of(first, early, firstAgain, earlyAgain))
        .map(request -> request.number("n") + " after " + request.number("follows"))
        .containsExactly("2 after 0", "3 after 2", "2 after 0", "3 after 0");
  }

  @Test
  void editsThatWereRefusedBehindAnotherAreSentAgainTogether() throws InterruptedException {
    edit(south);
    requests.take();
    edit(north);
    edit(north);
    edit(north);
    Request first = requests.take();
    // A planner that heeded these would wait for longer than the test may take.
    requests.take().answer("'status':'refused','reason':'overloaded','retryAfterMs':600000");
    requests.take().answer("'status':'refused','reason':'overloaded','retryAfterMs':600000");
    first.answer("'status':'refused','reason':'overloaded','retryAfterMs':20");
    requests.take().answer("'status':'confirmed','seqs':{'north':2}");

    assertThat(Stream.of(requests.take(), requests.take()))
        .map(request -> request.number("n") + " after " + request.number("follows"))
        .containsExactly("3 after 0", "4 after 3");
  }

  @Test
  void anEditThatOverfillsTheSocketArrivesWholeAndItsRejectionIsReported()
      throws InterruptedException {
    var outcome = edit(wordy);
    Request large = requests.take();
    large.answer("'status':'invalid','reason':'too_large'");

    assertThat(large.json().findValue("note").asString()).hasSize(8 << 20);
    assertThat(outcome.join()).isEqualTo(new Outcome.Rejected("", 0, "too_large", ""));
  }

  @Test
  void aWatchResumesWhereItWasAndAGapIsCaught() throws InterruptedException {
    for (int sent = 0; sent < 3; sent++) {
      north.orderChecker.onSent();
    }
    loop.execute(() -> planner.connect(north, List.of(north)));
    Request first = requests.take();
    first.answer("'status':'ok'");
    first.push("[{'type':'edit','board':'north','seq':2,'hash':'h2','ops':[{}]}]");
    first.channel().close();
    Request second = requests.take();
    second.answer("'status':'ok'");
    second.push("{'type':'edit','board':'north','seq':4,'hash':'h4'}");

    assertThat(second.number("after")).isEqualTo(2);
    assertThat(wrong.take()).isEqualTo("north: a watcher at seq 2 was given edit 4");
  }

  private Board board(String id, int noteChars) {
    var plan = new BoardPlan(id, "p", 3, 2, 1, false, 0, List.of());
    return new Board(plan, new Operations(noteChars, new SplittableRandom(1)), this);
  }

  private CompletableFuture<Outcome> edit(Board... boards) {
    var parts =
        Stream.of(boards).map(on -> new OperationMix.Part(on, on.model.amend(0, 1))).toList();
    var outcome = new CompletableFuture<Outcome>();
    loop.execute(() -> planner.edit(parts, true, outcome::complete));
    return outcome;
  }

  private URI listen() {
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel accepted) {
                    var webSocket =
                        new WebSocketServerProtocolHandler("/v1/ws", null, true, 1 << 24);
                    accepted.pipeline().addLast(new HttpServerCodec(), webSocket, new Greeter());
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    return URI.create(
        "http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
  }

  /** Answers the hello, ignores pings, and leaves the other requests to the test. */
  private final class Greeter extends SimpleChannelInboundHandler<TextWebSocketFrame> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
      var request = new Request(context.channel(), JsonMapper.shared().readTree(frame.text()));
      switch (request.json().path("type").asString()) {
        case "hello" -> request.answer("'status':'ok','follows':true,'time':1800000000000");
        case "ping" -> {}
        default -> requests.add(request);
      }
    }
  }

  @Override
  public void onSeen(long dueNanos, long seenNanos) {}

  @Override
  public void onNeverSeen(long dueNanos, int watchers) {}

  @Override
  public void onWrong(String what) {
    wrong.add(what);
  }
}
