package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryChange.ReportRates;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * Tells the directory the edit rates of the busy boards that this server sequences, so that they
 * can be placed by load. A rate is reported only when it has been steady for two windows and is far
 * from the one on record. A steady load therefore causes no reports, and a server sends at most one
 * in each window.
 */
public final class RateReporter {
  /**
   * Lower rates are reported as 0, and smaller changes are not reported. This is well below the
   * rate at which placement heeds a board. A board near that rate therefore has a record early, and
   * keeps it, instead of crossing the threshold by chance and moving in the middle of a calm.
   */
  private static final int RESOLUTION = BoardEntry.BUSY_RATE / 2;

  /**
   * Placement sees only the busy boards. Where the quiet ones together have over this many times a
   * board's rate, it would take a server for hot that is not, so that rate is reported as 0.
   */
  private static final int DWARFING_FACTOR = 4;

  // A new rate has lasted once it accounts for this share of the board's edits, or these windows.
  private static final double LASTING_SHARE_OF_HISTORY = 0.25;
  private static final int LASTING_WINDOWS = 18;

  private static final int WINDOWS_PER_CALM = 4;
  private static final long MIN_WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_RATES = 512;

  /** Replicas are sampled in slices, so that a server with many does not delay its edits. */
  private static final int REPLICAS_PER_SLICE = 128;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

  /** Measures one replica. Every member does so, because the ordering token may move. */
  private static final class Meter {
    /** Is null once the replica is closed, so that its state is freed before the next window. */
    @Nullable Board board;

    long sampledNanos = -1;
    long deliveries;
    int previousRate = -1;

    /** For how many windows in a row the rate has been far from the one on record. */
    long windowsOfNews;

    /** Negative at first, so that no rate is steady until two whole windows have been measured. */
    int rate = -1;

    /** The rate if it is below the resolution, and otherwise 0. */
    double quietRate;

    Meter(Board board) {
      this.board = board;
    }

    void sample(long deliveriesNow, long nowNanos) {
      if (sampledNanos >= 0) {
        double seconds = (double) (nowNanos - sampledNanos) / SECONDS.toNanos(1);
        previousRate = rate;
        double measured = (deliveriesNow - deliveries) / seconds;
        rate = measured < RESOLUTION ? 0 : (int) measured;
        quietRate = rate == 0 ? measured : 0;
      }
      sampledNanos = nowNanos;
      deliveries = deliveriesNow;
    }

    /** This also rules out the burst when a replica catches up. */
    boolean isSteady() {
      return rate >= 0 && Math.abs(rate - previousRate) <= rate / 4;
    }
  }

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final Clock clock;
  private final Clock.Timer timer;
  private final long windowNanos;
  private final Map<GroupId, Meter> meters = new HashMap<>();

  /** The meters in the order of sampling. Each goes to the back when it has been sampled. */
  private final ArrayDeque<Meter> rotation = new ArrayDeque<>();

  private final List<ReportRates.Rate> news = new ArrayList<>();

  // The sum of all quiet rates in the last window, and so far in this one.
  private double quietRates;
  private double nextQuietRates;

  private int leftInWindow;
  private boolean isReporting;

  public RateReporter(
      FleetSettings settings,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      Clock clock) {
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.clock = clock;
    this.timer = clock.timer(this::sampleSlice);
    this.windowNanos = Math.max(MIN_WINDOW_NANOS, settings.calmNanos() / WINDOWS_PER_CALM);
    boards.addListener(this::onReplicaChanged);
    boards.addCloseListener(this::onReplicaClosed);
  }

  public void start() {
    timer.setAfter(windowNanos);
  }

  private void onReplicaChanged(Board board) {
    GroupId group = board.group().id();
    if (!meters.containsKey(group) && board.equals(boards.get(group))) {
      var meter = new Meter(board);
      meters.put(group, meter);
      rotation.add(meter);
    }
  }

  private void onReplicaClosed(GroupId group) {
    Meter meter = meters.remove(group);
    if (meter != null) {
      meter.board = null;
    }
  }

  private void sampleSlice() {
    if (leftInWindow == 0) {
      leftInWindow = rotation.size();
      quietRates = nextQuietRates;
      nextQuietRates = 0;
    }
    for (int i = 0; i < REPLICAS_PER_SLICE && leftInWindow > 0; i++, leftInWindow--) {
      Meter meter = rotation.remove();
      if (meter.board != null) {
        sample(meter, meter.board);
        rotation.add(meter);
      }
    }
    if (leftInWindow > 0) {
      timer.setAfter(SLICE_NANOS);
      return;
    }
    if (!news.isEmpty() && !isReporting) {
      isReporting = true;
      directory.submit(new ReportRates(List.copyOf(news)), unused -> isReporting = false);
    }
    news.clear();
    start();
  }

  private void sample(Meter meter, Board board) {
    meter.sample(board.deliveries(), clock.nanos());
    nextQuietRates += meter.quietRate;
    int rate = quietRates > (double) DWARFING_FACTOR * meter.rate ? 0 : meter.rate;
    Group group = board.group();
    meter.windowsOfNews = isNews(group.id(), rate) ? meter.windowsOfNews + 1 : 0;
    if (meter.windowsOfNews > 0
        && meter.isSteady()
        && hasLasted(meter, board)
        && group.isSequencer()
        && news.size() < MAX_RATES) {
      news.add(new ReportRates.Rate(group.id(), rate));
    }
  }

  /**
   * A replica that moves takes its board's history along. The longer that is, the longer a new rate
   * must last, so that a surge or a backlog moves nothing while the servers have least time.
   */
  private boolean hasLasted(Meter meter, Board board) {
    double seconds = (double) meter.windowsOfNews * windowNanos / SECONDS.toNanos(1);
    return meter.windowsOfNews >= LASTING_WINDOWS
        || meter.rate * seconds >= LASTING_SHARE_OF_HISTORY * board.seq();
  }

  private boolean isNews(GroupId group, int rate) {
    BoardEntry entry = mirror.directory().boardOf(group);
    return entry != null
        && !entry.isDirectory()
        && Math.abs(rate - entry.reportedRate()) >= Math.max(RESOLUTION, entry.reportedRate() / 3);
  }
}
