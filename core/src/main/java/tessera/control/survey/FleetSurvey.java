package tessera.control.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.Survey.RollCall;
import tessera.api.Command.Survey.Subject;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.FleetPosition;
import tessera.discovery.AddressDistributor;
import tessera.group.api.Roster;
import tessera.liveness.FailureDetector;
import tessera.liveness.Liveness.Verdict;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.routing.TimeoutQueue;

/**
 * Collects status from many servers within a deadline. A long list is split into shares, and one
 * delegate in each share surveys the rest of it, so no server contacts more than a few others. Only
 * a server's first lane is asked, and it answers for all of them.
 */
public final class FleetSurvey {
  private static final int FAN_OUT = 16;

  /**
   * How many servers of a share are tried as its delegate in one call, in case the first is down.
   */
  private static final int DELEGATES = 3;

  /** Beyond this many in one answer, replicas are left out. */
  private static final int MAX_REPLICAS = 50_000;

  /** The pause before silent servers are asked again. */
  private static final long RETRY_MILLIS = 100;

  /**
   * The findings of a survey through relays, and the relays that did not report back.
   *
   * @param late the servers that have not answered, although this one finds them alive at the end
   */
  record Relayed(Report.Findings findings, List<ServerId> failedRelays, List<ServerId> late) {}

  /** Without a subject, each server would list its unhealthy replicas. */
  public static final Subject DIRECTORY_ONLY =
      new Subject(DirectoryApp.GROUP.number(), Long.MAX_VALUE);

  private final ServerId self;
  private final Siblings<FleetSurvey> lanes;
  private final LongSupplier cluster;
  private final LocalStatusReporter statusReporter;
  private final Supplier<Report.@Nullable Encounters> encounters;
  private final HeldClaims claims;
  private final Router router;
  private final FailureDetector liveness;
  private final AddressDistributor addresses;
  private final TimeoutQueue deadlines;
  private BiConsumer<RollCall, Consumer<Boolean>> answerer = (unused, reply) -> reply.accept(false);

  public FleetSurvey(
      ServerId self,
      Siblings<FleetSurvey> lanes,
      LongSupplier cluster,
      LocalStatusReporter statusReporter,
      Supplier<Report.@Nullable Encounters> encounters,
      Router router,
      FailureDetector liveness,
      AddressDistributor addresses,
      TimeoutQueue deadlines) {
    this.addresses = addresses;
    this.self = self;
    this.lanes = lanes;
    this.cluster = cluster;
    this.statusReporter = statusReporter;
    this.encounters = encounters;
    this.claims = new HeldClaims(deadlines);
    this.router = router;
    this.liveness = liveness;
    this.deadlines = deadlines;
  }

  public void gather(
      List<ServerId> servers,
      List<Subject> subjects,
      long timeoutMillis,
      Consumer<Report.Findings> done) {
    gather(new Command.Survey(servers, subjects, timeoutMillis, addresses.sitesOf(servers)), done);
  }

  /**
   * Like {@link #gather}, but asks the awaited servers again and again until they have answered or
   * the time is up. One round gives up on a suspected server at once, and a server is also
   * suspected while it is merely late, and for a moment after a partition has healed.
   */
  public void gatherPatiently(
      List<ServerId> servers,
      List<Subject> subjects,
      long timeoutMillis,
      Predicate<ServerId> isAwaited,
      Consumer<Report.Findings> done) {
    long deadlineNanos = deadlines.nanos() + MILLISECONDS.toNanos(timeoutMillis);
    var patient = new PatientSurvey(subjects, deadlineNanos, isAwaited, done);
    patient.ask(servers);
  }

  /** Sets who says whether this server has done what a {@link #callRoll roll call} asks. */
  public void answerRollCalls(BiConsumer<RollCall, Consumer<Boolean>> answerer) {
    this.answerer = answerer;
  }

  /** Finds those servers that have done what the roll call asks. */
  public void callRoll(
      List<ServerId> servers,
      RollCall rollCall,
      long timeoutMillis,
      Consumer<List<ServerId>> done) {
    var subjects = List.of(DIRECTORY_ONLY);
    gather(
        new Command.Survey(servers, subjects, timeoutMillis, addresses.sitesOf(servers), rollCall),
        findings -> done.accept(findings.vitals().stream().map(Report.Vitals::server).toList()));
  }

  /**
   * Has each relay survey the silent servers, which may be cut off from this server only, and adds
   * what they find to the earlier findings. A server may thus be reported more than once.
   */
  void gatherThroughRelays(
      Report.Findings earlier,
      List<ServerId> relays,
      List<ServerId> silent,
      List<Subject> subjects,
      long timeoutMillis,
      Consumer<Relayed> done) {
    var survey = new Command.Survey(silent, subjects, timeoutMillis, addresses.sitesOf(silent));
    var failed = new ArrayList<ServerId>();
    var pending =
        new PendingSurvey(
            survey,
            findings -> done.accept(new Relayed(findings, failed, lateAmong(silent, findings))));
    pending.add(earlier);
    if (!silent.isEmpty()) {
      relays.forEach(relay -> pending.relay(relay, () -> failed.add(relay)));
    }
    pending.endShare();
  }

  private List<ServerId> lateAmong(List<ServerId> asked, Report.Findings findings) {
    return silentAmong(asked, findings).stream()
        .filter(server -> liveness.verdict(server) == Verdict.ALIVE)
        .toList();
  }

  /**
   * Adds the servers that are in contact with this one, but are missing from its mirror. A server
   * that is cut off from the directory does not see them register, and may reach nobody else.
   */
  List<ServerId> withUnlistedPeers(List<ServerId> servers) {
    return Stream.concat(servers.stream(), addresses.unlistedPeers().stream().map(ServerId::host))
        .distinct()
        .toList();
  }

  public static List<ServerId> silentAmong(List<ServerId> asked, Report.Findings findings) {
    Set<ServerId> answered = findings.vitals().stream().map(Report.Vitals::server).collect(toSet());
    return asked.stream().filter(server -> !answered.contains(server)).toList();
  }

  /** Returns the servers that have answered on all lanes, as the process that is on record. */
  public static Set<ServerId> joinedAmong(Report.Findings findings, Directory directory) {
    return findings.vitals().stream()
        .filter(vitals -> isOnRecord(vitals, directory))
        .map(Report.Vitals::server)
        .collect(toSet());
  }

  private static boolean isOnRecord(Report.Vitals vitals, Directory directory) {
    FleetPosition host = directory.position(vitals.server());
    return host != null
        && host.lanes().stream()
            .map(lane -> Objects.requireNonNull(directory.position(lane)).server().member())
            .allMatch(it -> it.incarnation() == vitals.incarnationOf(it.server().lane()));
  }

  /** Whether replicas may have been left out, so that a missing one proves nothing. */
  public static boolean isTruncated(Report.Findings findings) {
    return findings.replicas().size() >= MAX_REPLICAS;
  }

  /** Calls back exactly once, within the survey's timeout, with the findings gathered by then. */
  public void gather(Command.Survey survey, Consumer<Report.Findings> done) {
    new PendingSurvey(survey, done).begin();
  }

  /** Sends a command to one of these servers, which executes it locally. */
  public void call(
      List<ServerId> servers, Command command, long deadlineNanos, Consumer<Answer> answer) {
    var route = new Route("the server", ServerRequestHandler.GROUP, new Roster(servers));
    router.submit(route, command, deadlineNanos, reply -> answer.accept(reply.answer()));
  }

  /** Reports whether the board completes a read barrier within the timeout. */
  public void checkMajority(BoardEntry board, long timeoutMillis, Consumer<Boolean> hasMajority) {
    router.submit(
        new Route(board.name(), board.group(), board.roster()),
        new Request.Barrier(board.name()),
        deadlines.nanos() + MILLISECONDS.toNanos(timeoutMillis),
        reply -> hasMajority.accept(reply.answer() instanceof Answer.Reached));
  }

  public HeldClaims claims() {
    return claims;
  }

  /** A process that has been cleared to stop counts as stopping. */
  private List<ServerId> unusableLanes(Report.Vitals own) {
    var unusable = new ArrayList<>(liveness.unusable());
    if (claims.processes().contains(new Member(self, own.incarnationOf(0)))) {
      IntStream.range(0, lanes.count()).mapToObj(self::withLane).forEach(unusable::add);
    }
    return unusable;
  }

  /** A lane that an adoption has left in another cluster is silent, as a whole server would be. */
  private Report.Findings examine(List<Subject> subjects, long askingCluster) {
    if (cluster.getAsLong() != askingCluster && cluster.getAsLong() != 0) {
      var silent = new Report.Vitals(self, 0, 0, 0, 0, 0).with(List.of(0L), null, List.of());
      return new Report.Findings(List.of(silent), List.of());
    }
    Report.Findings own = statusReporter.examine(subjects);
    Report.Vitals vitals = own.vitals().get(0);
    return new Report.Findings(
        List.of(vitals.with(vitals.incarnations(), encounters.get(), unusableLanes(vitals))),
        own.replicas());
  }

  private final class PatientSurvey {
    private final List<Subject> subjects;
    private final long deadlineNanos;
    private final Predicate<ServerId> isAwaited;
    private final Consumer<Report.Findings> done;
    private final List<Report.Vitals> vitals = new ArrayList<>();
    private final List<Report.Replica> replicas = new ArrayList<>();

    PatientSurvey(
        List<Subject> subjects,
        long deadlineNanos,
        Predicate<ServerId> isAwaited,
        Consumer<Report.Findings> done) {
      this.subjects = subjects;
      this.deadlineNanos = deadlineNanos;
      this.isAwaited = isAwaited;
      this.done = done;
    }

    void ask(List<ServerId> servers) {
      gather(servers, subjects, leftMillis(), findings -> onRound(servers, findings));
    }

    private void onRound(List<ServerId> asked, Report.Findings findings) {
      vitals.addAll(findings.vitals());
      findings.replicas().stream().limit(MAX_REPLICAS - replicas.size()).forEach(replicas::add);
      List<ServerId> silent = silentAmong(asked, findings).stream().filter(isAwaited).toList();
      if (silent.isEmpty() || leftMillis() < 2 * RETRY_MILLIS) {
        done.accept(new Report.Findings(vitals, replicas));
      } else {
        silent.forEach(addresses::hurry);
        deadlines.after(MILLISECONDS.toNanos(RETRY_MILLIS), () -> ask(silent));
      }
    }

    private long leftMillis() {
      return Math.max(0, NANOSECONDS.toMillis(deadlineNanos - deadlines.nanos()));
    }
  }

  private final class PendingSurvey {
    private final Command.Survey survey;
    private final Consumer<Report.Findings> done;
    private final long deadlineNanos;
    private final List<Report.Vitals> vitals = new ArrayList<>();
    private final List<Report.Replica> replicas = new ArrayList<>();
    private final Map<ServerId, Report.Site> sites = new HashMap<>();
    private int open = 1;

    PendingSurvey(Command.Survey survey, Consumer<Report.Findings> done) {
      this.survey = survey;
      this.done = done;
      survey.sites().forEach(site -> sites.put(site.server(), site));
      this.deadlineNanos = deadlines.nanos() + MILLISECONDS.toNanos(survey.timeoutMillis());
    }

    void begin() {
      List<ServerId> others = survey.servers().stream().filter(id -> !id.equals(self)).toList();
      int share = Math.max(1, (others.size() + FAN_OUT - 1) / FAN_OUT);
      for (int from = 0; from < others.size(); from += share) {
        open++;
        delegate(others.subList(from, Math.min(others.size(), from + share)));
      }
      if (others.size() == survey.servers().size()) {
        endShare();
      } else if (survey.rollCall() == null) {
        addOwnFindings();
      } else {
        RollCall rollCall = survey.rollCall();
        lanes.<Boolean>askAll(
            (lane, isDone) -> lane.answerer.accept(rollCall, isDone),
            areDone -> {
              if (areDone.contains(false)) {
                endShare();
              } else {
                addOwnFindings();
              }
            });
      }
    }

    private void addOwnFindings() {
      long ownCluster = cluster.getAsLong();
      lanes.readAll(
          lane -> lane.examine(survey.subjects(), ownCluster),
          all -> {
            add(
                new Report.Findings(
                    all.stream().map(it -> it.vitals().get(0)).reduce(Report.Vitals::plus).stream()
                        .toList(),
                    all.stream().flatMap(it -> it.replicas().stream()).toList()));
            endShare();
          });
    }

    void relay(ServerId relay, Runnable onFailure) {
      open++;
      call(
          List.of(relay),
          surveyOf(survey.servers()),
          deadlineNanos,
          answer -> {
            if (answer instanceof Report.Findings findings) {
              add(findings);
            } else {
              onFailure.run();
            }
            endShare();
          });
    }

    private void delegate(List<ServerId> share) {
      List<ServerId> delegates = share.subList(0, Math.min(DELEGATES, share.size()));
      Command.Survey theirs = surveyOf(share);
      sitesOf(delegates).forEach(addresses::learn);
      call(
          delegates,
          theirs,
          deadlineNanos,
          answer -> {
            if (answer instanceof Report.Findings findings) {
              add(findings);
            } else if (share.size() > DELEGATES && theirs.timeoutMillis() > 0) {
              delegate(share.subList(DELEGATES, share.size()));
              return;
            }
            endShare();
          });
    }

    /**
     * Gives the delegate a shorter timeout, so that it can give up on silent servers and still
     * answer in time.
     */
    private Command.Survey surveyOf(List<ServerId> share) {
      long timeoutMillis = NANOSECONDS.toMillis(deadlineNanos - deadlines.nanos()) * 3 / 4;
      return new Command.Survey(
          share, survey.subjects(), timeoutMillis, sitesOf(share), survey.rollCall());
    }

    private List<Report.Site> sitesOf(List<ServerId> servers) {
      return servers.stream().map(sites::get).filter(Objects::nonNull).toList();
    }

    private void add(Report.Findings findings) {
      vitals.addAll(findings.vitals());
      findings.replicas().stream().limit(MAX_REPLICAS - replicas.size()).forEach(replicas::add);
    }

    private void endShare() {
      if (--open == 0) {
        done.accept(new Report.Findings(vitals, replicas));
      }
    }
  }
}
