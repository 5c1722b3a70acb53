package tessera.fence;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Report.Introduction.Activity;
import tessera.api.Siblings;
import tessera.api.Standing;
import tessera.api.Succession;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.discovery.Adoption;
import tessera.discovery.ClusterCheck;
import tessera.discovery.ForeignCalls;
import tessera.fence.DirectoryProbe.Health;
import tessera.link.ClusterFacts;
import tessera.link.DatagramLinks;
import tessera.link.Occupant;
import tessera.runtime.Clock;

/**
 * Exchanges standings with the servers of other clusters, and acts on the {@link Verdict}. A
 * foreign hello starts a meeting, which is repeated for as long as the other server answers or
 * fences this one.
 *
 * <p>The verdict ranks <em>kin</em>: directories that were recovered from one. A restored cluster
 * outranks the one that it {@linkplain Succession#follows follows} if the operator has said that it
 * replaces it, and outranks nobody if it is a trial. If the operator has said neither, it outranks
 * only a directory that is silent, and the {@link OwnEdits} of each side fence the other.
 *
 * <p>Two servers meet through their first lanes. Any other lane meets only its own server's lanes.
 */
public final class Meetings implements ClusterCheck.Fencing {
  /** Each side may have to wait for its own directory. */
  private static final long CALL_NANOS = DirectoryProbe.PATIENCE_NANOS + SECONDS.toNanos(1);

  /** No address is called again sooner than this. */
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);

  /** This many meetings may be under way or just over. A hello that finds no room is repeated. */
  private static final int MAX_OPEN = 32;

  private static final int REVISITS_PER_PAUSE = 4;

  /** The longest known server, or the oldest known cluster, is forgotten to make room. */
  private static final int MAX_KNOWN = 1_024;

  private final Report.Site self;
  private final Siblings<Meetings> lanes;
  private final Adoption adoption;
  private final Adoptee adoptee;
  private final Fence fence;
  private final FenceRecorder recorder;
  private final DirectoryProbe probe;
  private final DirectoryUptime uptime;
  private final OwnEdits ownEdits;
  private final DirectoryMirror mirror;
  private final ForeignCalls calls;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Set<Address> open = new HashSet<>();

  /** The running servers that are kin, that fence this one, or that are fenced by it. */
  private final Map<Address, Report.Introduction> met = new LinkedHashMap<>();

  /** Rivals that others have named, once for each telling that still waits for the probe. */
  private final List<Standing> hearsay = new ArrayList<>();

  private final Set<Long> strangers = new LinkedHashSet<>();
  private int turn;
  private int recordedTurn;

  public Meetings(
      Report.Site self,
      Siblings<Meetings> lanes,
      Adoption adoption,
      Adoptee adoptee,
      Fence fence,
      FenceRecorder recorder,
      DirectoryProbe probe,
      DirectoryUptime uptime,
      OwnEdits ownEdits,
      DirectoryMirror mirror,
      ForeignCalls calls,
      Clock clock) {
    this.self = self;
    this.lanes = lanes;
    this.adoption = adoption;
    this.adoptee = adoptee;
    this.fence = fence;
    this.recorder = recorder;
    this.probe = probe;
    this.uptime = uptime;
    this.ownEdits = ownEdits;
    this.mirror = mirror;
    this.calls = calls;
    this.clock = clock;
    this.timer = clock.timer(this::revisit);
  }

  public void start(DatagramLinks links, LongSupplier foundedSeconds, Metrics metrics) {
    links.useForeignHelloListener(this::onForeignHello);
    links.useFacts(
        () -> new ClusterFacts(foundedSeconds.getAsLong(), fence.isOpposed(), adoption.cluster()));
    calls.serve(Command.Meet.class, (meet, answer) -> onCalled(meet.caller(), answer));
    fence.addListener(() -> timer.setWithin(PAUSE_NANOS));
    if (fence.isUp()) {
      timer.setWithin(0);
    }
    metrics.gauge(
        "unadopted_servers",
        "Running servers of other directories that it has met.",
        Metrics.Merge.MAX,
        met::size);
  }

  /** Returns the running servers of other directories that concern this one. */
  public List<Standing> running() {
    return met.values().stream().map(Report.Introduction::standing).toList();
  }

  /** Describes this server's fence and the servers that it has met, or returns null if neither. */
  public Report.@Nullable Encounters report() {
    if (met.isEmpty() && !fence.isUp()) {
      return null;
    }
    Stream<Standing> rivals =
        mirror.isWhole()
            ? fence.rivals().stream()
            : fence.unrecorded().stream().map(LocalRivals.Entry::rival);
    List<Standing> known =
        Stream.concat(rivals, running().stream())
            .filter(it -> it.cluster().id() != adoption.cluster().id())
            .distinct()
            .toList();
    return new Report.Encounters(fence.isUp(), known.stream().map(this::describe).toList(), known);
  }

  /**
   * Refuses to accept a loss on a side that a working directory fences. A directory that was
   * recovered there would be its rival, and once that worked too, neither would serve.
   */
  public Optional<Answer> objectionToLoss() {
    return running().stream()
        .filter(other -> other.works() && fences(other))
        .findFirst()
        .map(
            other ->
                new Answer.Invalid(
                    Answer.Invalid.Reason.NOT_POSSIBLE,
                    "%s is fenced, and the directory that %s follows works: ask that server, and adopt this one"
                        .formatted(self.server(), other.server())));
  }

  @Override
  public boolean mayBeKin(Occupant seed) {
    ClusterId own = adoption.cluster();
    return isOfOwnLineage(seed.cluster())
        && (seed.facts().isRecovered() || own.generation() > 0)
        && !strangers.contains(seed.cluster());
  }

  @Override
  public boolean isFenced() {
    return fence.isUp();
  }

  @Override
  public void onReplacedBy(Occupant seed, boolean isProven) {
    if (met.values().stream()
        .noneMatch(it -> it.standing().cluster().id() == seed.cluster() && isTrial(it))) {
      fence.raise(
          new Standing(seed.server(), seed.advertised(), ClusterId.of(seed.cluster()), isProven));
    }
  }

  /** Answers a {@link tessera.api.BackupRequest.Probe}. */
  public void findUnfenced(List<Address> addresses, long deadlineNanos, Consumer<Answer> done) {
    long own = adoption.cluster().id();
    // The calls to dead servers must end before the request's own time has.
    long callsEndNanos = Math.min(clock.nanos() + CALL_NANOS, deadlineNanos - PAUSE_NANOS / 2);
    var answers = new ArrayList<Answer>();
    Consumer<Answer> onAnswer =
        answer -> {
          answers.add(answer);
          if (answers.size() == addresses.size()) {
            done.accept(
                new Answer.Batch(answers.stream().filter(it -> isUnfenced(it, own)).toList()));
          }
        };
    Consumer<Report.Introduction> callAll =
        caller ->
            addresses.forEach(
                it -> calls.call(it, new Command.Meet(caller), callsEndNanos, onAnswer));
    if (addresses.isEmpty()) {
      done.accept(new Answer.Batch(List.of()));
    } else if (own == 0) {
      callAll.accept(introduction(false, null));
    } else {
      introduceTo(own, callAll);
    }
  }

  private static boolean isUnfenced(Answer answer, long own) {
    return answer instanceof Report.Introduction other
        && other.standing().cluster().id() != 0
        && other.standing().cluster().id() != own
        && other.fencedBy().stream().noneMatch(it -> it.cluster().id() == own);
  }

  /** Meets whoever runs at an address. That may be kin, who must be told if the directory works. */
  void seek(Address address) {
    lanes.tell(0, first -> first.meetAnew(address, first.adoption.cluster().id()));
  }

  /** Ranks servers that another of this cluster has met, unless they are struck off meanwhile. */
  void onTold(List<Standing> rivals) {
    int lifts = fence.record().lifts();
    ClusterId own = adoption.cluster();
    hearsay.addAll(rivals);
    probe.check(
        health -> {
          List<Standing> standing = rivals.stream().filter(hearsay::contains).toList();
          rivals.forEach(hearsay::remove);
          if (lifts == fence.record().lifts() && own.equals(adoption.cluster())) {
            standing.stream()
                .filter(rival -> verdictOn(rival, worksFor(rival.cluster().id(), health)).fences())
                .forEach(fence::raise);
          }
        });
  }

  /** Asks a server of this cluster for its {@link Report.Introduction}, and ranks nobody. */
  void askForStanding(Address address, Consumer<Answer> answer) {
    var meet = new Command.Meet(introduction(false, null));
    calls.call(address, meet, clock.nanos() + CALL_NANOS, answer);
  }

  private void onForeignHello(Address advertised, long cluster) {
    Address server = advertised.withLane(0);
    if (server.equals(self.address().withLane(0))) {
      meetAnew(advertised, cluster);
    } else {
      lanes.tell(0, first -> first.meetAnew(server, cluster));
    }
  }

  private void meetAnew(Address advertised, long cluster) {
    if (adoption.cluster().id() != 0 && !met.containsKey(advertised)) {
      meet(advertised, cluster);
    }
  }

  private void meet(Address address, long cluster) {
    if (open.size() < MAX_OPEN && open.add(address)) {
      introduceTo(cluster, own -> call(address, own));
    }
  }

  private void call(Address address, Report.Introduction own) {
    int lifts = fence.record().lifts();
    calls.call(
        address,
        new Command.Meet(own),
        clock.nanos() + CALL_NANOS,
        answer -> {
          clock.timer(() -> open.remove(address)).setAfter(PAUSE_NANOS / 2);
          if (answer instanceof Report.Introduction other) {
            adoption.onClusterMet(other.standing().cluster().id());
            onMet(own.standing(), other, lifts);
          } else {
            met.remove(address);
          }
        });
  }

  private void onCalled(Report.Introduction other, Consumer<Answer> answer) {
    long cluster = other.standing().cluster().id();
    adoption.onClusterMet(cluster);
    int lifts = fence.record().lifts();
    introduceTo(
        cluster,
        own -> {
          onMet(own.standing(), other, lifts);
          answer.accept(introduction(own.standing().works(), own.activity()));
        });
  }

  private void introduceTo(long cluster, Consumer<Report.Introduction> then) {
    checkWorkFor(
        cluster,
        works ->
            ownEdits.describe(
                fence.isUp(),
                adoptee.isTurnedAway(),
                activity -> then.accept(introduction(works, activity))));
  }

  /** Only kin and clusters of one succession are told if the directory works, which is a load. */
  private void checkWorkFor(long cluster, Consumer<Boolean> then) {
    if (isOfOwnLineage(cluster) && !strangers.contains(cluster)) {
      probe.check(health -> then.accept(worksFor(cluster, health)));
    } else if (met.values().stream()
        .anyMatch(it -> it.standing().cluster().id() == cluster && isInSuccession(it))) {
      // Even a directory of one member, or one that is fenced, is a reason for a restore to wait.
      probe.check(health -> then.accept(health != Health.SILENT && fence.isMirrorCurrent()));
    } else {
      then.accept(false);
    }
  }

  /**
   * A directory that has recorded a rival no longer counts as working for it. A stray's directory
   * would otherwise take the clients away from a fleet by growing, although nobody gave a command.
   */
  private boolean worksFor(long cluster, Health health) {
    return health == Health.WORKS && fence.isMirrorCurrent() && !fence.hasYieldedTo(cluster);
  }

  /**
   * Whether a member of that ancestor has given way to this side, which serves. This side then does
   * not give way in turn, until that member has recorded its fence or has withdrawn it.
   */
  private boolean hasPrevailedOver(Standing other) {
    ClusterId own = adoption.cluster();
    List<ServerId> members = mirror.directory().roster().lost();
    return own.descendsFrom(other.cluster())
        && !fences(other)
        && met.values().stream()
            .filter(it -> it.standing().cluster().id() == other.cluster().id())
            .filter(it -> members.stream().anyMatch(it.standing().server()::sameHost))
            .flatMap(it -> it.fencedBy().stream())
            .anyMatch(it -> it.cluster().id() == own.id());
  }

  private Report.Introduction introduction(boolean works, @Nullable Activity activity) {
    return new Report.Introduction(
        new Standing(self.server(), self.address(), adoption.cluster(), works),
        fence.rivals(),
        uptime.millis(),
        succession(),
        activity,
        members());
  }

  private List<Address> members() {
    Directory copy = mirror.directory();
    return copy.roster().servers().stream()
        .flatMap(member -> Stream.ofNullable(copy.position(member.host())))
        .map(position -> position.server().address())
        .toList();
  }

  private static boolean isTrial(Report.Introduction other) {
    return other.succession() != null && other.succession().yields();
  }

  private @Nullable Succession succession() {
    return fence.isMirrorCurrent() ? mirror.directory().succession() : null;
  }

  private boolean isInSuccession(Report.Introduction other) {
    return !adoption.cluster().isKinOf(other.standing().cluster())
        && (follows(other) || isFollowedBy(other));
  }

  private boolean follows(Report.Introduction other) {
    Succession own = succession();
    return own != null
        && own.follows(adoption.cluster(), other.standing().cluster(), other.succession());
  }

  /** A server whose copy of the directory has yet to arrive does not know where it stands. */
  private boolean isFollowedBy(Report.Introduction other) {
    Succession theirs = other.succession();
    return theirs != null
        && fence.isMirrorCurrent()
        && theirs.follows(other.standing().cluster(), adoption.cluster(), succession());
  }

  /**
   * Decides whether a restored cluster gives way to its source.
   *
   * @param ourServers those of this side that fence the other
   */
  private void rankSource(Report.Introduction other, List<Standing> ourServers) {
    Standing theirs = other.standing();
    Succession own = requireNonNull(succession());
    if (own.replaces()) {
      return;
    }
    if (own.yields() || (theirs.works() && ourServers.stream().allMatch(Standing::contests))) {
      fence.raise(theirs.working(true));
    } else if (ownEdits.areOnSource(other, own)) {
      fence.raise(theirs.contesting(true));
    }
  }

  /**
   * Decides whether this cluster gives way to one that was restored from its backup.
   *
   * @param hasYielded whether this side fences the other
   */
  private void rankSuccessor(Report.Introduction other, boolean hasYielded) {
    Standing theirs = other.standing();
    if (requireNonNull(other.succession()).replaces()) {
      fence.raise(theirs.working(true));
    } else if (isTrial(other)) {
      strikeOff(theirs.address(), rival -> true);
    } else if (ownEdits.areUnderOtherId(other)) {
      fence.raise(theirs.contesting(true));
    } else if (!hasYielded && !fences(theirs)) {
      ClusterId own = adoption.cluster();
      probe.check(
          health -> {
            if (health == Health.SILENT && own.equals(adoption.cluster())) {
              fence.raise(theirs.working(false));
            }
          });
    }
  }

  /** A meeting counts only if this server was not adopted, and nobody was struck off, meanwhile. */
  private void onMet(Standing own, Report.Introduction other, int lifts) {
    Standing theirs = other.standing();
    if (own.cluster().id() == 0
        || !own.cluster().equals(adoption.cluster())
        || lifts != fence.record().lifts()) {
      return;
    }
    // The server there has been adopted or wiped, or another has taken its place.
    strikeOff(theirs.address(), rival -> rival.cluster().id() != theirs.cluster().id());
    List<Standing> ourServers =
        other.fencedBy().stream().filter(it -> it.cluster().id() == own.cluster().id()).toList();
    boolean isForeign = theirs.cluster().id() != 0 && theirs.cluster().id() != own.cluster().id();
    boolean isKin = isForeign && own.cluster().isKinOf(theirs.cluster());
    boolean isSuccession = isForeign && isInSuccession(other);
    if (isKin || isSuccession || (isForeign && (!ourServers.isEmpty() || fences(theirs)))) {
      met.put(theirs.address(), other);
      trim(met.keySet());
      timer.setWithin(PAUSE_NANOS);
    } else {
      met.remove(theirs.address());
    }
    if (isKin) {
      rank(
          own.works(),
          ourServers.stream().anyMatch(Standing::works) || hasPrevailedOver(theirs),
          theirs.contesting(
              (ownEdits.areUnderOtherId(other) || ownEdits.areOnLostServer(other))
                  && !ownEdits.areGivenUp(other)));
    } else if (isForeign) {
      strangers.add(theirs.cluster().id());
      trim(strangers);
      if (isSuccession && follows(other)) {
        rankSource(other, ourServers);
      } else if (isSuccession) {
        rankSuccessor(other, !ourServers.isEmpty());
      } else if (hasGivenWayUnasked(other, ourServers) && ownEdits.areUnderOtherId(other)) {
        fence.raise(theirs.contesting(true));
      }
    }
    // A fence that rested on one server would end with that server's disk.
    if (isForeign && fences(theirs) && other.members() != null && lanes.own() == 0) {
      other.members().stream()
          .filter(member -> fence.rivals().stream().noneMatch(it -> it.address().equals(member)))
          .filter(member -> !member.equals(self.address()))
          .forEach(member -> meetAnew(member, theirs.cluster().id()));
    }
  }

  /**
   * Whether an unrelated cluster is fenced because {@code init} has founded one of the two on the
   * other's seeds.
   */
  private boolean hasGivenWayUnasked(Report.Introduction other, List<Standing> ourServers) {
    return !ourServers.isEmpty()
        && !isOfOwnLineage(other.standing().cluster().id())
        && !mirror.directory().isRestored();
  }

  /**
   * A directory counts as working for a side that has found it so and is fenced by it. Otherwise a
   * short outage would hand the clients to that side and back, and both would confirm edits.
   */
  private void rank(boolean works, boolean wasFoundWorking, Standing theirs) {
    long cluster = theirs.cluster().id();
    boolean hasWorked =
        fence.rivals().stream().anyMatch(it -> it.cluster().id() == cluster && it.works());
    Standing rival = theirs.working(theirs.works() || hasWorked);
    if (verdictOn(rival, works || wasFoundWorking).fences()) {
      fence.raise(rival);
    } else {
      fence.forgetUnrecorded(it -> it.rival().cluster().id() == cluster && !it.rival().contests());
    }
    if (verdictOn(theirs, works) == Verdict.FENCE_AND_ASK_TO_JOIN) {
      probe.check(health -> joinUnless(health == Health.WORKS, theirs));
    }
  }

  /** The servers of a directory that works, though it is fenced, wait for the operator. */
  private void joinUnless(boolean works, Standing descendant) {
    if (verdictOn(descendant, works) == Verdict.FENCE_AND_ASK_TO_JOIN) {
      adoptee.askToJoin(descendant);
    }
  }

  private Verdict verdictOn(Standing other, boolean works) {
    return Verdict.of(adoption.cluster(), works, other);
  }

  private void strikeOff(Address address, Predicate<Standing> isOver) {
    Predicate<Standing> matches = isOver.and(rival -> rival.address().equals(address));
    hearsay.removeIf(matches);
    fence.forgetUnrecorded(entry -> matches.test(entry.rival()));
    if (fence.isMirrorCurrent() && fence.record().rivals().stream().anyMatch(matches)) {
      recorder.lift(List.of(address), unused -> {});
    }
  }

  /**
   * Only the directory's members look after its record, so that a rival is not called by all. Any
   * other server calls one rival, since it may be the only one to know of this side's own edits.
   */
  private void revisit() {
    var known = new ArrayList<>(running());
    fence.unrecorded().forEach(entry -> known.add(entry.rival()));
    List<Standing> recorded = fence.isMirrorCurrent() ? fence.record().rivals() : List.of();
    if (mirror.directory().roster().contains(self.server())) {
      known.addAll(recorded);
    } else if (known.isEmpty() && !recorded.isEmpty() && lanes.own() == 0) {
      known.add(recorded.get(Math.floorMod(++recordedTurn, recorded.size())));
    }
    for (int left = Math.min(known.size(), REVISITS_PER_PAUSE); left > 0; left--) {
      turn = (turn + 1) % known.size();
      meet(known.get(turn).address(), known.get(turn).cluster().id());
    }
    if (!known.isEmpty() || fence.isUp()) {
      timer.setWithin(PAUSE_NANOS);
    }
  }

  private boolean fences(Standing other) {
    return fence.rivals().stream().anyMatch(it -> it.cluster().id() == other.cluster().id());
  }

  private boolean isOfOwnLineage(long cluster) {
    return ClusterId.lineageOf(cluster) == ClusterId.lineageOf(adoption.cluster().id());
  }

  private Report.Foreigner describe(Standing other) {
    Report.Introduction latest = met.get(other.address());
    return new Report.Foreigner(
        other.server().host(),
        other.address().toString(),
        relationOf(other),
        latest != null && !latest.fencedBy().isEmpty(),
        fences(other));
  }

  private String relationOf(Standing other) {
    Report.Introduction latest = met.get(other.address());
    ClusterId own = adoption.cluster();
    if (own.descendsFrom(other.cluster())) {
      return "ancestor";
    } else if (other.cluster().descendsFrom(own)) {
      return "descendant";
    } else if (own.generationsSharedWith(other.cluster()) > 0) {
      return "rival";
    } else if (latest != null && isInSuccession(latest)) {
      return follows(latest) ? "backup_source" : "restored";
    } else if (!isOfOwnLineage(other.cluster().id()) && !mirror.directory().isRestored()) {
      return "unrelated";
    }
    return fences(other) ? "restored" : "backup_source";
  }

  private static void trim(Set<?> oldestFirst) {
    if (oldestFirst.size() > MAX_KNOWN) {
      oldestFirst.remove(oldestFirst.iterator().next());
    }
  }
}
