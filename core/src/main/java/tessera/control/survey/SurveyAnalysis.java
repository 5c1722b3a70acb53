package tessera.control.survey;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.api.GroupId;

/**
 * Interprets survey findings for the boards that the mirror knows.
 *
 * <p>The first survey lists only unhealthy replicas. It cannot distinguish a working replica from a
 * missing one, so it yields only <em>suspects</em>. A second survey <em>examines</em> the suspects
 * by listing all their replicas. A suspect with no working replica is a {@link StalledBoard}.
 */
public final class SurveyAnalysis {
  /** One survey's findings, by server and by group. */
  private record Index(
      Map<ServerId, Report.Vitals> vitals, Map<Integer, List<Report.Replica>> byGroup) {
    static Index of(Report.Findings findings) {
      var vitals = new HashMap<ServerId, Report.Vitals>();
      findings.vitals().forEach(each -> vitals.put(each.server(), each));
      return new Index(
          vitals,
          new TreeMap<>(findings.replicas().stream().collect(groupingBy(Report.Replica::group))));
    }

    /** A lane that its server no longer has counts as having answered that it holds nothing. */
    boolean hasAnswered(ServerId lane) {
      Report.Vitals server = vitals.get(lane.host());
      return server != null && (lane.lane() >= server.lanes() || runs(lane));
    }

    boolean runs(ServerId lane) {
      Report.Vitals server = vitals.get(lane.host());
      return server != null && server.incarnationOf(lane.lane()) != 0;
    }

    boolean lacksRoom(ServerId lane, BoardEntry board) {
      Report.Vitals server = vitals.get(lane.host());
      return server != null
          && (server.lacksRoomOn(lane) || (server.hasFullHistory() && !board.isDirectory()));
    }

    List<Report.Replica> replicasOf(BoardEntry board) {
      return byGroup.getOrDefault(board.group().number(), List.of());
    }
  }

  private final Directory directory;
  private final List<ServerId> servers;
  private final Index first;
  private Index second = new Index(Map.of(), Map.of());

  /** The examined boards, each with the epoch that was listed when the second survey began. */
  private Map<GroupId, Long> examined = Map.of();

  private List<ServerId> failedRelays = List.of();
  private List<ServerId> late = List.of();
  private boolean isTruncated;
  private boolean isMirrorCurrent;

  /** Creates an analysis from the first survey of these servers. */
  SurveyAnalysis(Directory directory, List<ServerId> servers, Report.Findings findings) {
    this(directory, servers, Index.of(findings));
  }

  private SurveyAnalysis(Directory directory, List<ServerId> servers, Index first) {
    this.directory = directory;
    this.servers = servers;
    this.first = first;
  }

  /**
   * Returns an analysis that adds a second survey, of these boards and the directory, and uses the
   * current mirror.
   */
  SurveyAnalysis examined(
      List<BoardEntry> boards, FleetSurvey.Relayed relayed, DirectoryMirror mirror) {
    Report.Findings findings = relayed.findings();
    var next = new SurveyAnalysis(mirror.directory(), servers, first);
    next.second = Index.of(findings);
    next.failedRelays = relayed.failedRelays().stream().sorted().toList();
    next.late = relayed.late();
    next.examined = new LinkedHashMap<>();
    boards.forEach(board -> next.examined.put(board.group(), board.roster().epoch()));
    next.isTruncated = FleetSurvey.isTruncated(findings);
    List<Report.Replica> ofDirectory =
        findings.replicas().stream()
            .filter(replica -> replica.board().equals(DirectoryApp.NAME))
            .toList();
    next.isMirrorCurrent =
        ofDirectory.stream().anyMatch(Report.Replica::isWorking)
            && ofDirectory.stream().allMatch(replica -> replica.seq() <= mirror.seq());
    return next;
  }

  /** The servers that were asked. */
  List<ServerId> servers() {
    return servers;
  }

  /** Those of the servers that answered the first survey, in the order in which they were asked. */
  public List<Report.Vitals> vitals() {
    return servers.stream().filter(first::hasAnswered).map(first.vitals()::get).toList();
  }

  /** What the first survey has found. */
  public Report.Findings findings() {
    return new Report.Findings(
        vitals(), first.byGroup().values().stream().flatMap(List::stream).toList());
  }

  /** The frozen replicas in the first survey. */
  public Stream<Report.Replica> frozen() {
    return first.byGroup().values().stream()
        .flatMap(List::stream)
        .filter(replica -> replica.status().equals(Report.Replica.FROZEN));
  }

  public Report.@Nullable Vitals vitalsOf(ServerId server) {
    return first.vitals().get(server);
  }

  public boolean hasAnswered(ServerId server) {
    return first.hasAnswered(server);
  }

  /** Counts each server's replicas that {@linkplain #isUncounted the directory does not}. */
  public Map<ServerId, Long> uncountedReplicas() {
    return first.byGroup().values().stream()
        .flatMap(List::stream)
        .filter(replica -> isUncounted(replica, directory))
        .collect(groupingBy(replica -> replica.server().host(), counting()));
  }

  /**
   * Whether a replica on a server that is being emptied is a member, or may be about to become one,
   * although the directory does not list it. The members may carry out a move before they hear that
   * it is cancelled. A replica that has been replaced knows only an earlier roster.
   */
  public static boolean isUncounted(Report.Replica replica, Directory directory) {
    BoardEntry board = directory.boardOf(new GroupId(replica.group()));
    FleetPosition position = directory.position(replica.server());
    return board != null
        && position != null
        && !position.isActive()
        && !board.roster().contains(replica.server())
        && !replica.roster().isEmpty()
        && replica.epoch() >= board.roster().epoch();
  }

  /** The servers that answered the second survey, including any that the mirror does not list. */
  public Set<ServerId> answered() {
    return new TreeSet<>(second.vitals().keySet());
  }

  /** Returns those that answered the second survey, and so have listed any copy that they have. */
  public Stream<ServerId> answeredAmong(Collection<ServerId> some) {
    return some.stream().filter(second::hasAnswered);
  }

  /** Whether the second survey has found a replica of the directory at work. */
  public boolean directoryWorks() {
    return second.byGroup().getOrDefault(DirectoryApp.GROUP.number(), List.of()).stream()
        .anyMatch(Report.Replica::isWorking);
  }

  public long incarnationOf(ServerId lane) {
    return requireNonNull(second.vitals().get(lane.host())).incarnationOf(lane.lane());
  }

  /** Returns the first roster of a board's next era. */
  public List<ServerId> survivorsOf(StalledBoard stall, List<ServerId> lost, Report.Replica best) {
    return stall.survivors(lost, best).stream().filter(second::runs).toList();
  }

  public List<BoardEntry> suspects() {
    return suspected().map(StalledBoard::board).toList();
  }

  public List<BoardEntry> suspectsOn(List<ServerId> some) {
    return suspected()
        .filter(suspect -> suspect.awaitsLossOf(some))
        .map(StalledBoard::board)
        .toList();
  }

  /** Returns a sentence for the operator if a command for all boards has not examined them all. */
  public String noteOfMore(String board, List<ServerId> some) {
    return board.equals(Command.ALL_BOARDS)
            && examined.size() >= FleetDiagnosis.MAX_EXAMINED
            && suspectsOn(some).stream().anyMatch(each -> !examined.containsKey(each.group()))
        ? " More boards wait than one command takes: run it again."
        : "";
  }

  /** Says that a command has found no stalled board to which it applies. */
  public static String noneWaits(String board, List<ServerId> servers) {
    if (servers.isEmpty()) {
      return (board.equals(Command.ALL_BOARDS)
              ? "no board waits"
              : "board " + board + " does not wait")
          + " for an era to begin: name the servers that are lost";
    }
    return board.equals(Command.ALL_BOARDS)
        ? "no board on " + servers + " lacks a majority"
        : "board " + board + " has a majority, or is not on " + servers;
  }

  /** Returns the servers of which the directory has no trace. A seed may not have registered. */
  public static List<ServerId> unknownAmong(List<ServerId> servers, Directory directory) {
    return servers.stream()
        .filter(server -> directory.position(server) == null)
        .filter(server -> !directory.roster().contains(server))
        .filter(server -> !directory.roster().lost().contains(server))
        .filter(server -> !directory.awaitedServers().contains(server))
        .toList();
  }

  /** Returns a test for the boards that have a majority now, under the rosters that are listed. */
  public Predicate<BoardEntry> clearedBoards() {
    var epochs = new HashMap<GroupId, Long>();
    directory.boards().forEach(board -> epochs.put(board.group(), board.roster().epoch()));
    suspects().stream()
        .filter(board -> !examined.containsKey(board.group()))
        .forEach(board -> epochs.remove(board.group()));
    stalls().forEach(stall -> epochs.remove(stall.board().group()));
    return board -> epochs.getOrDefault(board.group(), -1L) == board.roster().epoch();
  }

  /**
   * Returns the examined boards that have no working replica. One working replica would imply a
   * majority.
   */
  public List<StalledBoard> stalls() {
    var stalls = new ArrayList<StalledBoard>();
    for (GroupId group : examined.keySet()) {
      BoardEntry board = directory.boardOf(group);
      if (board != null
          && board.founding() == null
          && second.replicasOf(board).stream().noneMatch(Report.Replica::isWorking)) {
        stalls.add(StalledBoard.of(board, second.replicasOf(board)));
      }
    }
    return stalls;
  }

  /**
   * Returns the servers that have not answered and may hold a copy. A roster change needs only a
   * majority, so the lost servers may have added any server without the survivors' knowledge. Only
   * an up-to-date directory rules that out, because it initiates every change. The directory itself
   * is only ever on first lanes, and must not wait for another, which it may have to adopt.
   */
  public List<ServerId> silentPossibleHolders(StalledBoard stall) {
    List<ServerId> possible = isMirrorCurrent ? stall.board().involved() : lanesOfServers();
    return Stream.concat(stall.roster().stream(), possible.stream())
        .filter(lane -> lane.lane() == 0 || !stall.board().isDirectory())
        .filter(lane -> !second.hasAnswered(lane))
        .map(ServerId::host)
        .distinct()
        .sorted()
        .toList();
  }

  private List<ServerId> lanesOfServers() {
    Stream<ServerId> ofAnswering =
        second.vitals().values().stream()
            .flatMap(it -> IntStream.range(0, it.lanes()).mapToObj(it.server()::withLane));
    return Stream.concat(servers.stream(), ofAnswering).toList();
  }

  /**
   * Returns a reason why the board may have a copy that the operator has overlooked, if there is
   * one.
   */
  public Optional<String> obstacleTo(StalledBoard stall, List<ServerId> lost) {
    if (requireNonNull(examined.get(stall.board().group())) != stall.board().roster().epoch()) {
      return Optional.of(" has changed during the survey: look at the status");
    }
    // A sole survivor whose disk is old cannot be vouched for, and needs an era of its own.
    boolean isSoleSurvivor = stall.roster().size() == 1 && stall.highestEra() > 0;
    // By name, so that the refusal does not depend on the order in which the servers answered.
    Optional<Report.Replica> copy =
        stall.copies().stream()
            .filter(each -> lost.contains(each.server().host()) && StalledBoard.isIntact(each))
            .filter(each -> !(isSoleSurvivor && stall.roster().contains(each.server())))
            .min(Comparator.comparing(Report.Replica::server));
    if (copy.isPresent()) {
      return Optional.of(
          " has a copy on %s, at seq %d: do not name that server as lost"
              .formatted(copy.get().server(), copy.get().seq()));
    }
    List<ServerId> silent =
        silentPossibleHolders(stall).stream().filter(id -> !lost.contains(id)).toList();
    if (!silent.isEmpty()) {
      return Optional.of(
          " also waits for "
              + silent
              + ", which may have a copy: start them, or name them as lost");
    }
    if (!failedRelays.isEmpty()) {
      return Optional.of(" may have a copy that only " + failedRelays + " can reach: ask again");
    }
    List<ServerId> running = silentPossibleHolders(stall).stream().filter(late::contains).toList();
    if (!running.isEmpty()) {
      return Optional.of(
          " may have a copy on " + running + ", which run but did not answer in time: ask again");
    }
    return isTruncated
        ? Optional.of(" is one of too many to survey at once: name it")
        : Optional.empty();
  }

  /** Returns the boards that have voted for an edit, and wait for this one to say how it ended. */
  public List<String> inDoubtAbout(String decider) {
    return first.byGroup().values().stream()
        .flatMap(List::stream)
        .filter(replica -> replica.doubts().contains(decider))
        .map(Report.Replica::board)
        .distinct()
        .sorted()
        .toList();
  }

  public List<Report.Trouble> troubles() {
    var troubles = new ArrayList<Report.Trouble>();
    for (StalledBoard stall : stalls()) {
      if (wasLastFoundHealthy(stall.board()) || stall.lacksOnlyMemory()) {
        continue;
      }
      troubles.add(troubleOf(stall, second));
      List<String> supplanted = stall.supplanted().stream().map(ServerId::toString).toList();
      if (!supplanted.isEmpty()) {
        troubles.add(
            new Report.Trouble(
                stall.board().name(), Report.Trouble.SUPPLANTED, stall.roster(), supplanted));
      }
    }
    suspected()
        .filter(suspect -> !examined.containsKey(suspect.board().group()))
        .filter(suspect -> !suspect.lacksOnlyMemory())
        .forEach(suspect -> troubles.add(troubleOf(suspect, first)));
    first
        .byGroup()
        .forEach(
            (group, replicas) -> {
              BoardEntry board = directory.boardOf(new GroupId(group));
              List<String> deciders =
                  replicas.stream()
                      .flatMap(replica -> replica.doubts().stream())
                      .distinct()
                      .sorted()
                      .toList();
              if (board != null && !deciders.isEmpty()) {
                troubles.add(
                    new Report.Trouble(
                        board.name(),
                        "in_doubt",
                        board.roster().servers(),
                        deciders,
                        List.of(),
                        deciders.stream().filter(directory::isWrittenOff).toList(),
                        false,
                        null,
                        null));
              }
              List<String> outgrown =
                  replicas.stream()
                      .flatMap(Report.Replica::serversShortOfMemory)
                      .map(ServerId::toString)
                      .distinct()
                      .sorted()
                      .toList();
              if (board != null && !outgrown.isEmpty()) {
                troubles.add(
                    new Report.Trouble(
                        board.name(),
                        Report.Replica.SHORT_OF_MEMORY,
                        board.roster().servers(),
                        outgrown));
              }
            });
    directory.boards().forEach(board -> lackOfRoom(board).ifPresent(troubles::add));
    return troubles;
  }

  /** Such a board has its majority and serves reads, but refuses every edit. */
  private Optional<Report.Trouble> lackOfRoom(BoardEntry board) {
    List<ServerId> roster = board.roster().servers();
    List<String> full =
        roster.stream().filter(it -> first.lacksRoom(it, board)).map(ServerId::toString).toList();
    long writing = roster.stream().filter(first::runs).count() - full.size();
    return full.isEmpty() || writing > roster.size() / 2
        ? Optional.empty()
        : Optional.of(new Report.Trouble(board.name(), Report.Trouble.NO_ROOM, roster, full));
  }

  /**
   * The boards of which half the roster or more is silent or has reported trouble, and those whose
   * era may not have begun.
   */
  private Stream<StalledBoard> suspected() {
    return directory.boards().stream()
        .filter(board -> board.founding() == null)
        .map(board -> StalledBoard.of(board, first.replicasOf(board)))
        .filter(
            suspect ->
                suspect.board().roster().isDecreed()
                    || suspect.roster().stream().filter(first::runs).count() - suspect.idle().size()
                        <= suspect.roster().size() / 2);
  }

  /** Whether a member reported no trouble in the first survey, and merely missed the second. */
  private boolean wasLastFoundHealthy(BoardEntry board) {
    List<ServerId> troubled =
        first.replicasOf(board).stream()
            .filter(replica -> !replica.isWorking())
            .map(Report.Replica::server)
            .toList();
    return board.roster().servers().stream()
        .anyMatch(
            lane -> first.runs(lane) && !troubled.contains(lane) && !second.hasAnswered(lane));
  }

  private static Report.Trouble troubleOf(StalledBoard stall, Index survey) {
    List<Report.Replica> idle = stall.idle();
    List<String> awaited =
        stall.needed().stream()
            .filter(
                server ->
                    !survey.runs(server)
                        || idle.stream().anyMatch(each -> each.waitingFor().contains(server)))
            .map(ServerId::toString)
            .toList();
    List<ServerId> oldDisks =
        idle.stream()
            .filter(it -> it.oldDisk() != null)
            .map(Report.Replica::server)
            .distinct()
            .sorted()
            .toList();
    List<ServerId> silent = stall.roster().stream().filter(id -> !survey.hasAnswered(id)).toList();
    return new Report.Trouble(
        stall.board().name(),
        Report.Trouble.NO_MAJORITY,
        stall.roster(),
        awaited,
        stall.frozen(),
        List.of(),
        stall.isEraPending(),
        silent.size() > stall.roster().size() / 2 ? silent : null,
        oldDisks.isEmpty() ? null : oldDisks);
  }
}
