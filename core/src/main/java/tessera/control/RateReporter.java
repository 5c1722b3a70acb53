package tessera.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryChange.ReportRates;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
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

  private static final int WINDOWS_PER_CALM = 4;
  private static final long MIN_WINDOW_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_RATES = 512;

  /** Measures one replica. Every member does so, because the ordering token may move. */
  private static final class Meter {
    long deliveries;
    int previousRate;

    /** Negative at first, so that no rate is steady until two whole windows have been measured. */
    int rate = -1;

    Meter(long deliveries) {
      this.deliveries = deliveries;
    }

    void sample(long total, double seconds) {
      previousRate = rate;
      rate = (int) ((total - deliveries) / seconds);
      rate = rate < RESOLUTION ? 0 : rate;
      deliveries = total;
    }

    /** This also rules out the burst when a replica catches up. */
    boolean isSteady() {
      return Math.abs(rate - previousRate) <= rate / 4;
    }
  }

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final Clock clock;
  private final Clock.Timer timer;
  private final long windowNanos;
  private final Map<GroupId, Meter> meters = new HashMap<>();
  private long sampledNanos;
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
    this.timer = clock.timer(this::onWindowEnded);
    this.windowNanos = Math.max(MIN_WINDOW_NANOS, settings.calmNanos() / WINDOWS_PER_CALM);
    boards.addCloseListener(meters::remove);
  }

  public void start() {
    sampledNanos = clock.nanos();
    timer.setAfter(windowNanos);
  }

  private void onWindowEnded() {
    double seconds = (double) (clock.nanos() - sampledNanos) / SECONDS.toNanos(1);
    var rates = new ArrayList<ReportRates.Rate>();
    for (Board board : boards.all()) {
      GroupId group = board.group().id();
      Meter meter = meters.get(group);
      if (meter == null) {
        meters.put(group, new Meter(board.deliveries()));
        continue;
      }
      meter.sample(board.deliveries(), seconds);
      if (board.group().isSequencer()
          && meter.isSteady()
          && rates.size() < MAX_RATES
          && isNews(group, meter.rate)) {
        rates.add(new ReportRates.Rate(group, meter.rate));
      }
    }
    if (!rates.isEmpty() && !isReporting) {
      isReporting = true;
      directory.submit(new ReportRates(rates), unused -> isReporting = false);
    }
    start();
  }

  private boolean isNews(GroupId group, int rate) {
    BoardEntry entry = mirror.directory().boardOf(group);
    return entry != null
        && !entry.isDirectory()
        && Math.abs(rate - entry.reportedRate()) >= Math.max(RESOLUTION, entry.reportedRate() / 3);
  }
}
