package tessera.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.Epoll;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import tessera.client.Placement;

/** What the {@link LeanPlanner}s of one driver share. A server is known by its position. */
final class LeanClient {
  /** Each link is looked at every 550 ms, which is how often the library pings a quiet one. */
  private static final int SWEEP_STEPS = 275;

  private static final long SWEEP_STEP_MILLIS = 2;

  final IoEventLoop loop;
  final String token;
  final LongAdder resends = new LongAdder();
  final LongAdder retries = new LongAdder();
  final LeanSocket.Buffers buffers = new LeanSocket.Buffers();

  /** Whether the servers know {@code follows}, which those of an older checkout do not. */
  boolean maySendEarly;

  private final LongAdder connections = new LongAdder();
  private final Placement placement;
  private final List<String> names;
  private final List<URI> urls;
  private final List<LeanLink> links = new ArrayList<>();
  private int sweepStep;

  @SuppressWarnings("FutureReturnValueIgnored") // The sweep ends with the loop.
  LeanClient(EventLoop loop, List<Board> boards, Placement placement, String token) {
    this.loop = (IoEventLoop) loop;
    this.token = token;
    this.placement = placement;
    this.names = List.copyOf(placement.servers().keySet());
    this.urls = List.copyOf(placement.servers().values());
    boards.forEach(this::locate);
    loop.scheduleAtFixedRate(this::sweep, SWEEP_STEP_MILLIS, SWEEP_STEP_MILLIS, MILLISECONDS);
  }

  /** Lean planners need Linux, and servers without TLS. */
  static boolean canReach(Placement placement) {
    return Epoll.isAvailable()
        && placement.servers().values().stream().allMatch(url -> url.getScheme().equals("http"));
  }

  private void locate(Board board) {
    List<String> roster = placement.rosters().getOrDefault(board.id(), names);
    board.members = roster.stream().mapToInt(this::numberOf).toArray();
    board.route = board.members[0];
  }

  int numberOf(String server) {
    return names.indexOf(server);
  }

  /** Follows an answer's {@code try}, for all lean planners of the board. */
  void prefer(Board board, String server) {
    int number = numberOf(server);
    if (number >= 0) {
      board.route = number;
    }
  }

  LeanLink connect(int server) {
    var link = new LeanLink(this, server);
    link.connect(loop, urls.get(server));
    links.add(link);
    connections.increment();
    return link;
  }

  /** May be called from any thread. */
  Attempts attempts() {
    return new Attempts(connections.sum(), resends.sum(), retries.sum());
  }

  private void sweep() {
    sweepStep = (sweepStep + 1) % SWEEP_STEPS;
    for (int i = sweepStep; i < links.size(); i += SWEEP_STEPS) {
      links.get(i).pingIfQuiet();
    }
  }
}
