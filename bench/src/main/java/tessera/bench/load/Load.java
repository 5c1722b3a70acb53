package tessera.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.bench.report.CounterLog;
import tessera.bench.report.RunCounts;
import tessera.bench.workload.BoardPlan;
import tessera.bench.workload.Layout;
import tessera.bench.workload.RateSchedule;
import tessera.bench.workload.Workload;
import tessera.client.BoardSpec;
import tessera.client.Edit;
import tessera.client.Outcome;
import tessera.client.Placement;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.client.TesseraException;

/**
 * One machine's load, with a method for each phase of a run. The calling thread accesses drivers
 * only through their event loops.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Load implements AutoCloseable {
  public static final String THREAD_NAME = "driver";

  private static final int BOARDS_AT_ONCE = 128;
  private static final int FOUNDINGS_AT_ONCE = 512;
  private static final int CONNECTIONS_AT_ONCE = 128;
  private static final int ADMIN_CONNECTIONS = 16;

  /** One, and a spare for when its server fails. */
  private static final int PLANNER_CONNECTIONS = 2;

  /** The client library's default. */
  private static final int UNGROUPED_CONNECTIONS = 64;

  /** A board, its driver, and a session on that driver's loop for setting up and checking. */
  private record Site(Board board, Driver driver, Session adminSession) {}

  private record AssignedPlanner(ClientAssignment.Seat seat, Driver driver) {
    CompletableFuture<?> connect() {
      return seat.planner().connect(seat.home(), seat.watched());
    }
  }

  private final Workload workload;
  private final EventLoopGroup loops;
  private final List<URI> urls;
  private final String token;
  private final TesseraClient client;
  private final TesseraClient observer;

  /** One client for each subject, and a session that keeps its routes right. */
  private final Map<TesseraClient, Session> surveyors = new LinkedHashMap<>();

  private final List<TesseraClient> modest = new ArrayList<>();
  private final List<LeanClient> leanClients = new ArrayList<>();

  /** The subjects among which each driver's planners are distributed. */
  private final Map<Driver, List<TesseraClient>> subjects = new HashMap<>();

  private final Progress progress = new Progress();
  private final CounterLog log;
  private final Map<Driver, Layout> drivers = new LinkedHashMap<>();
  private final List<Site> sites = new ArrayList<>();
  private final List<String> crowd = new ArrayList<>();
  private final List<AssignedPlanner> planners = new ArrayList<>();

  public Load(Workload workload, List<URI> urls, String token, int threads, CounterLog log) {
    // Epoll's timers are finer than a millisecond, and NIO's are not.
    boolean epoll = Epoll.isAvailable();
    this.workload = workload;
    this.loops =
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory(THREAD_NAME, true),
            epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    this.urls = urls;
    this.token = token;
    this.log = log;
    // With the default of 30 s, edits would be given up during an outage and hide its backlog.
    this.client = open(TesseraClient.builder(urls, () -> token).patience(Duration.ofMinutes(4)));
    this.observer = TesseraClient.builder(urls, () -> token).build();
    modest.add(client);
  }

  private TesseraClient open(TesseraClient.Builder settings) {
    TesseraClient opened =
        settings
            .eventLoops(
                loops, Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .build();
    surveyors.put(opened, opened.openSession());
    return opened;
  }

  /** Fetches the placement, and points every route at its board's likely sequencer. */
  public Placement placement() {
    return surveyors.values().stream().map(one -> Retry.of(one::placement).join()).toList().get(0);
  }

  /** Fetches the rosters without changing the planners' routes. */
  public Map<String, List<String>> rosters() {
    return observer.openSession().placement().join().rosters();
  }

  /** Where the edits of each of the crowd's boards go now. */
  public List<URI> crowdRoutes() {
    return crowd.stream().map(client::route).toList();
  }

  public Map<String, Long> confirmedSeqs() {
    return sites.stream()
        .map(Site::board)
        .collect(Collectors.toMap(Board::id, board -> board.orderChecker.highestConfirmedSeq()));
  }

  /** Marks the boards that the fault should not affect. Call it before the load starts. */
  public void markBystanders(Predicate<BoardPlan> bystander) {
    sites.forEach(site -> site.board().bystander = bystander.test(site.board().plan));
  }

  private static boolean isCrowd(BoardPlan board) {
    return !board.roster().isEmpty();
  }

  public Progress progress() {
    return progress;
  }

  public Attempts attempts() {
    return Stream.concat(
            surveyors.keySet().stream().map(TesseraClient::counters).map(Attempts::of),
            leanClients.stream().map(LeanClient::attempts))
        .reduce(Attempts::plus)
        .orElseThrow();
  }

  /** One more subject to share the usual planners. */
  public void addSubject(String token) {
    modest.add(open(TesseraClient.builder(urls, () -> token)));
  }

  /** Adds a subject whose planners pipeline their edits and never retry a refusal. */
  public void addGreedy(List<Layout> shares, RateSchedule pace, String token) {
    TesseraClient greedy = open(TesseraClient.builder(urls, () -> token).patience(Duration.ZERO));
    add(shares, pace, List.of(greedy), workload.with("pipelined", "1"));
  }

  /** Adds boards whose every edit is a move to another port, made by the usual subjects. */
  public void addMovers(List<Layout> shares, RateSchedule pace) {
    add(
        shares,
        pace,
        modest,
        workload.with("movesPercent", "100").with("movesToAnotherPortPercent", "100"));
  }

  /** Takes one share for each thread. */
  public void add(List<Layout> shares, RateSchedule pace) {
    add(shares, pace, modest, workload);
  }

  private void add(
      List<Layout> shares, RateSchedule pace, List<TesseraClient> whose, Workload workload) {
    double inFlightPerRate =
        workload.number("inFlight") / shares.stream().mapToDouble(Layout::rate).sum();
    for (Layout share : shares) {
      var driver =
          new Driver(
              loops.next(),
              share,
              pace,
              workload,
              inFlightPerRate > 0
                  ? (int) Math.ceil(inFlightPerRate * share.rate())
                  : Integer.MAX_VALUE,
              new LatencyRecorder(workload, progress.newSource(), log));
      Session adminSession = client.openSession(driver.loop, ADMIN_CONNECTIONS);
      drivers.put(driver, share);
      subjects.put(driver, whose);
      driver.boards.forEach(board -> sites.add(new Site(board, driver, adminSession)));
      share.boards().stream().filter(Load::isCrowd).map(BoardPlan::id).forEach(crowd::add);
    }
  }

  public void createBoards() throws InterruptedException {
    Collections.shuffle(sites);
    String init = Operations.equipment();
    Batch.run(
        "Making boards",
        sites,
        FOUNDINGS_AT_ONCE,
        site -> {
          BoardPlan plan = site.board().plan;
          var spec = new BoardSpec("berth-plan", plan.replicas(), plan.port(), plan.roster(), init);
          return Retry.of(() -> site.adminSession().createBoard(plan.id(), spec));
        });
  }

  public void bookFirstCalls() throws InterruptedException {
    placement();
    Batch.run(
        "Booking their first calls",
        sites,
        BOARDS_AT_ONCE,
        site -> on(site.driver(), () -> bookFirstCalls(site)).thenCompose(booked -> booked));
  }

  private static CompletableFuture<Void> bookFirstCalls(Site site) {
    String id = site.board().id();
    Change bookings = Change.all(site.driver().mix.firstCalls(site.board()));
    Edit edit = Edit.on(id, '[' + bookings.op() + ']');
    // A failed edit was not applied and never will be, so it is safe to send it again.
    return Retry.of(() -> site.adminSession().edit(edit), Outcome.Failed.class::isInstance)
        .thenAcceptAsync(
            outcome -> {
              if (!(outcome instanceof Outcome.Confirmed first)
                  || first.seq(id) != OrderChecker.FIRST_SEQ) {
                throw new IllegalStateException("is " + id + " new? Its first edit was " + outcome);
              }
              bookings.onApplied(OrderChecker.FIRST_SEQ);
            },
            site.driver().loop);
  }

  /**
   * Opens every planner's connection and watches.
   *
   * @param needsLibrary whether to use no {@link LeanPlanner}, whatever the workload says
   */
  public void connect(boolean needsLibrary) throws InterruptedException {
    Placement placement = placement();
    Function<Board, List<String>> rosterOf =
        board -> placement.rosters().getOrDefault(board.id(), List.of(""));
    double leanPercent =
        needsLibrary || !LeanClient.canReach(placement) ? 0 : workload.number("leanPercent");
    int usual =
        workload.count("groupBySequencer") > 0 ? PLANNER_CONNECTIONS : UNGROUPED_CONNECTIONS;
    drivers.forEach(
        (driver, share) -> {
          // The crowd's ordering tokens are expected to move, and its planners need connections to
          // follow them.
          int most = isCrowd(share.boards().get(0)) ? ADMIN_CONNECTIONS : usual;
          var assignment =
              new ClientAssignment(workload, newPlanners(driver, placement, most, leanPercent));
          on(driver, () -> assignment.assign(driver.boards, share.connections(), rosterOf))
              .join()
              .forEach(seat -> planners.add(new AssignedPlanner(seat, driver)));
        });
    Collections.shuffle(planners);
    Batch.run(
        "Connecting planners",
        planners,
        CONNECTIONS_AT_ONCE,
        assigned -> on(assigned.driver(), assigned::connect).thenCompose(done -> done));
    // Refresh the routes, since a server that was slow during set-up may have been dropped from
    // some.
    placement();
  }

  private Supplier<Planner> newPlanners(
      Driver driver, Placement placement, int maxConnections, double leanPercent) {
    Iterator<TesseraClient> inTurn =
        Stream.generate(() -> subjects.get(driver)).flatMap(List::stream).iterator();
    Supplier<Planner> library =
        () -> new LibraryPlanner(inTurn.next().openSession(driver.loop, maxConnections));
    if (leanPercent == 0) {
      return library;
    }
    var lean = new LeanClient(driver.loop, driver.boards, placement, token);
    leanClients.add(lean);
    return () ->
        ThreadLocalRandom.current().nextDouble(100) < leanPercent
            ? new LeanPlanner(lean, maxConnections)
            : library.get();
  }

  public int boards() {
    return sites.size();
  }

  public int connections() {
    return planners.size();
  }

  public int watches() {
    return planners.stream().mapToInt(assigned -> assigned.seat().watched().size()).sum();
  }

  public void start(long startNanos) {
    drivers.keySet().forEach(driver -> driver.loop.execute(() -> driver.start(startNanos)));
  }

  public void endAt(long nanos) {
    drivers.keySet().forEach(driver -> driver.loop.execute(() -> driver.endAt(nanos)));
  }

  public boolean isDrained() {
    return drivers.keySet().stream().allMatch(driver -> on(driver, driver::isDrained).join());
  }

  /** Gives up on whatever is still unanswered. */
  public void stop() {
    drivers.keySet().forEach(driver -> driver.loop.execute(driver::stop));
    planners.forEach(assigned -> assigned.driver().loop.execute(assigned.seat().planner()::close));
    sites.forEach(site -> site.driver().loop.execute(site.board().orderChecker::close));
  }

  /**
   * Reads back each board whose every edit has a known outcome, and compares it call by call.
   *
   * @return the seq and hash of each that could be read
   */
  public Map<String, BoardVersion> checkFinalStates() throws InterruptedException {
    var heads = new ConcurrentHashMap<String, BoardVersion>();
    try {
      Batch.run(
          "Checking final states",
          sites,
          BOARDS_AT_ONCE,
          site -> on(site.driver(), () -> checkFinal(site, heads)).thenCompose(done -> done));
    } catch (IllegalStateException unreadable) {
      // The figures still stand, and the report says how many boards went unchecked.
      System.err.println(unreadable.getMessage());
    }
    return heads;
  }

  private static CompletableFuture<?> checkFinal(Site site, Map<String, BoardVersion> heads) {
    Board board = site.board();
    if (board.unsettled > 0) {
      return CompletableFuture.completedFuture(board);
    }
    return site.adminSession()
        .read(board.id())
        .whenComplete(
            (read, failure) -> {
              if (failure == null) {
                board.checkFinal(read);
                heads.put(board.id(), new BoardVersion(read.seq(), read.hash()));
              } else if (failure.getCause() instanceof TesseraException answer
                  && answer.reason().equals("no_such_board")) {
                board.orderChecker.wrong("it has vanished");
              }
            });
  }

  /** Returns the combined counts. Call it only after {@link #stop}. */
  public RunCounts tally() {
    var total = new RunCounts();
    drivers.keySet().forEach(driver -> on(driver, () -> total.add(driver.recorder.tally())).join());
    return total;
  }

  @Override
  public void close() {
    surveyors.keySet().forEach(TesseraClient::close);
    observer.close();
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  private static <T> CompletableFuture<T> on(Driver driver, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, driver.loop);
  }
}
