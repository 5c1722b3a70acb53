package tessera.control.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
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
import tessera.liveness.FailureDetector;
import tessera.liveness.Liveness.Verdict;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.TimeoutQueue;

/** Collects status from many servers within a deadline, along the tree of a {@link SurveyRound}. */
public final class FleetSurvey {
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
  private final SurveyRound.Means means;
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
    this.means = new SurveyRound.Means(self, router, addresses, deadlines);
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
    means.call(servers, command, deadlineNanos, answer);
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

  private final class PendingSurvey extends SurveyRound {
    private final Command.Survey survey;
    private final Consumer<Report.Findings> done;
    private final List<Report.Vitals> vitals = new ArrayList<>();
    private final List<Report.Replica> replicas = new ArrayList<>();

    PendingSurvey(Command.Survey survey, Consumer<Report.Findings> done) {
      super(means, survey.servers(), survey.sites(), survey.timeoutMillis());
      this.survey = survey;
      this.done = done;
    }

    @Override
    protected Request surveyOf(List<ServerId> share, List<Report.Site> sites, long timeoutMillis) {
      return new Command.Survey(share, survey.subjects(), timeoutMillis, sites, survey.rollCall());
    }

    @Override
    protected void examineSelf(Runnable then) {
      RollCall rollCall = survey.rollCall();
      if (rollCall == null) {
        addOwnFindings(then);
        return;
      }
      lanes.<Boolean>askAll(
          (lane, isDone) -> lane.answerer.accept(rollCall, isDone),
          areDone -> {
            if (areDone.contains(false)) {
              then.run();
            } else {
              addOwnFindings(then);
            }
          });
    }

    private void addOwnFindings(Runnable then) {
      long ownCluster = cluster.getAsLong();
      lanes.readAll(
          lane -> lane.examine(survey.subjects(), ownCluster),
          all -> {
            add(
                new Report.Findings(
                    all.stream().map(it -> it.vitals().get(0)).reduce(Report.Vitals::plus).stream()
                        .toList(),
                    all.stream().flatMap(it -> it.replicas().stream()).toList()));
            then.run();
          });
    }

    @Override
    protected boolean add(Answer answer) {
      if (!(answer instanceof Report.Findings findings)) {
        return false;
      }
      vitals.addAll(findings.vitals());
      findings.replicas().stream().limit(MAX_REPLICAS - replicas.size()).forEach(replicas::add);
      return true;
    }

    @Override
    protected void finish() {
      done.accept(new Report.Findings(vitals, replicas));
    }
  }
}
