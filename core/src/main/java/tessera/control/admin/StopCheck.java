package tessera.control.admin;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.control.survey.FleetSurvey;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;
import tessera.group.api.Holding;

/**
 * Judges whether servers can be spared: for a while, as in {@code ok-to-stop}, or for good, as at
 * the end of a drain. A member counts only if it has just answered a survey, has the board's state
 * and history, and is neither stopping nor {@linkplain StopClaims claimed} for a stop.
 */
final class StopCheck {
  private static final int MAX_BOARDS_SHOWN = 100;

  private static final String UNRECORDED = "(a new kept copy)";

  private record Replica(ServerId lane, int group) {}

  private final Set<ServerId> stopping;
  private final Set<Member> claimed;
  private final Set<ServerId> current;
  private final Set<Replica> unfit;
  private final Set<Replica> copying;
  private final Set<Integer> gapped = new HashSet<>();

  /** The groups whose history one of the stopping servers has, without a replica. */
  private final Set<Integer> parked = new HashSet<>();

  private final Map<Replica, Integer> unheardBy = new HashMap<>();
  private final Map<Integer, Report.Replica> latestMembers = new HashMap<>();
  private final Map<ServerId, Report.Vitals> vitals = new HashMap<>();

  /** The findings are those of a survey without subjects, which lists the unhealthy replicas. */
  private StopCheck(
      List<ServerId> stopping, Set<Member> claimed, Directory directory, Report.Findings findings) {
    this.stopping = Set.copyOf(stopping);
    this.claimed = claimed;
    this.current =
        FleetSurvey.isTruncated(findings) ? Set.of() : FleetSurvey.joinedAmong(findings, directory);
    this.unfit =
        findings.replicas().stream()
            .filter(replica -> !replica.isWorking())
            .map(replica -> new Replica(replica.server(), replica.group()))
            .collect(toSet());
    // Its peers' word counts too, since a replica may be silent, or of a build that does not tell.
    this.copying =
        findings.replicas().stream()
            .filter(Report.Replica::isWorking)
            .flatMap(
                replica ->
                    Stream.ofNullable(replica.copying())
                        .flatMap(List::stream)
                        .map(lane -> new Replica(lane, replica.group())))
            .collect(toCollection(HashSet::new));
    for (Report.Replica replica : findings.replicas()) {
      if (!replica.isWorking()
          && !replica.roster().isEmpty()
          && !replica.roster().contains(replica.server())) {
        copying.add(new Replica(replica.server(), replica.group())); // It may have joined since.
      }
      if (replica.isWorking()) {
        latestMembers.merge(replica.group(), replica, (a, b) -> a.epoch() >= b.epoch() ? a : b);
      }
      if (replica.lostHistory() != null && !replica.lostHistory().isEmpty()) {
        gapped.add(replica.group());
      }
      if (replica.isWorking() && replica.unheard() != null) {
        replica
            .unheard()
            .forEach(lane -> unheardBy.merge(new Replica(lane, replica.group()), 1, Integer::sum));
      }
    }
    findings.vitals().forEach(each -> vitals.put(each.server(), each));
    findings.vitals().stream()
        .filter(each -> stops(each.server()))
        .flatMap(Report.Vitals::parked)
        .forEach(parked::add);
  }

  static Report.StopCheck of(
      List<ServerId> stopping, Set<Member> claimed, Directory directory, Report.Findings findings) {
    var check = new StopCheck(stopping, claimed, directory, findings);
    List<BoardEntry> blocking = directory.boards().stream().filter(check::blocks).toList();
    List<Report.StopCheck.Board> lastCopies =
        Stream.concat(check.lastKeptCopies(directory).stream(), check.unrecordedCopies(directory))
            .toList();
    int count = blocking.size() + lastCopies.size();
    return new Report.StopCheck(
        count == 0,
        count,
        Stream.concat(blocking.stream().map(check::describe), lastCopies.stream())
            .limit(MAX_BOARDS_SHOWN)
            .toList(),
        LoadForecast.of(directory, findings).without(stopping));
  }

  /** Finds the kept copies of which the stopping servers have more than any that stays. */
  private List<Report.StopCheck.Board> lastKeptCopies(Directory directory) {
    var last = new LinkedHashSet<Report.StopCheck.Board>();
    for (Report.KeptCopy copy : directory.keptCopies()) {
      List<Report.KeptCopy> held = directory.keptCopies(copy.board());
      if (stops(copy.server())
          && (copy.setAsideAt() != null || directory.format() >= Formats.DUPLICATED_FROZEN)
          && !Report.KeptCopy.REDUNDANT.equals(copy.note())
          && held.stream().noneMatch(it -> standsIn(it, copy))) {
        List<ServerId> holders = held.stream().map(Report.KeptCopy::server).toList();
        last.add(
            new Report.StopCheck.Board(
                copy.board(), holders, holders.stream().filter(it -> !stops(it)).toList()));
      }
    }
    return List.copyOf(last);
  }

  /** A server that has restarted does not know how much of a copy it has until it has read it. */
  private boolean standsIn(Report.KeptCopy other, Report.KeptCopy copy) {
    return other.covers(copy.seq() == null ? other : copy)
        && !stops(other.server())
        && stays(other.server());
  }

  /** The directory hears of a new copy a little later. */
  private Stream<Report.StopCheck.Board> unrecordedCopies(Directory directory) {
    return stopping.stream()
        .sorted()
        .filter(
            server -> directory.format() >= Formats.DUPLICATED_FROZEN && current.contains(server))
        .filter(
            server ->
                requireNonNull(vitals.get(server)).lostCopies()
                    > directory.keptCopiesRecordedOn(server))
        .map(server -> new Report.StopCheck.Board(UNRECORDED, List.of(server), List.of()));
  }

  /**
   * Returns the boards that lack whole copies of their history until some replicas have finished.
   */
  static List<Report.Copying> copiesUnderWay(Directory directory, Report.Findings findings) {
    var check = new StopCheck(List.of(), Set.of(), directory, findings);
    var copies = new ArrayList<Report.Copying>();
    for (BoardEntry board : directory.boards()) {
      List<ServerId> roster = check.latestRosterOf(board);
      List<ServerId> left =
          roster.stream()
              .filter(it -> check.copies(it, board) || check.isUnknown(it, board))
              .toList();
      if (!left.isEmpty() && roster.size() - left.size() < board.replicas()) {
        Boolean areStandIns = board.standIns().containsAll(left) ? true : null;
        copies.add(new Report.Copying(board.name(), left, areStandIns));
      }
    }
    return copies;
  }

  /**
   * Whether every board has its copies, so that a server which {@link #isEmpty} may be wiped.
   * Nobody records which boards that server has held. So some member of each must have answered,
   * unless all are known to be down.
   */
  static boolean areAllCopiesMade(Directory directory, Report.Findings findings) {
    Set<ServerId> answered = findings.vitals().stream().map(Report.Vitals::server).collect(toSet());
    Set<ServerId> down =
        directory.positions().stream()
            .filter(FleetPosition::isDown)
            .map(FleetPosition::id)
            .collect(toSet());
    return !FleetSurvey.isTruncated(findings)
        && copiesUnderWay(directory, findings).stream().noneMatch(Report.Copying::needsWait)
        && directory.boards().stream()
            .map(board -> ServerId.hostsOf(board.roster().servers()))
            .allMatch(
                hosts -> hosts.stream().anyMatch(answered::contains) || down.containsAll(hosts));
  }

  /**
   * Whether a server without replicas has said that it has no kept copies either, and will join no
   * roster. One of format 11 does not say the latter.
   */
  static boolean isEmpty(Report.Vitals vitals) {
    return !Boolean.FALSE.equals(vitals.closed()) && vitals.lostCopies() == 0;
  }

  /**
   * A board that moves may be at any roster on its way, so the smallest of them sets the limit. As
   * many members as make a majority of that one must also have the whole history, even if the
   * stopping servers have only an earlier copy of that. Such a copy may also fill a gap.
   */
  private boolean blocks(BoardEntry board) {
    int group = board.group().number();
    long stopped = board.involved().stream().filter(this::stops).count();
    if (stopped == 0 && !parked.contains(group) && !isHistoryLeftWithAbsentee(board)) {
      return false;
    }
    int size = board.roster().size();
    int smallest = board.target().isEmpty() ? size : Math.min(size, board.target().size());
    List<ServerId> absent = absentFrom(board);
    return (stopped > 0 && stopped + absent.size() > (smallest - 1) / 2)
        || (parked.contains(group) && gapped.contains(group))
        || !Holding.isWholeOnMajority(
            smallest, board.roster().servers(), lane -> holdingOf(lane, board, absent));
  }

  private boolean isHistoryLeftWithAbsentee(BoardEntry board) {
    return !board.isDirectory() && board.absentees().stream().anyMatch(this::stops);
  }

  /** Gives {@link tessera.group.api.Group#holdingOf} as the members have reported it. */
  private Holding holdingOf(ServerId lane, BoardEntry board, List<ServerId> absent) {
    if (copies(lane, board)) {
      return Holding.LACKING;
    }
    return stops(lane) || absent.contains(lane) ? Holding.UNKNOWN : Holding.WHOLE;
  }

  /** The directory hears of a new roster late, and would count a copy that has been dropped. */
  private List<ServerId> latestRosterOf(BoardEntry board) {
    Report.Replica member = latestMembers.get(board.group().number());
    return member != null && member.epoch() > board.roster().epoch()
        ? member.roster()
        : board.roster().servers();
  }

  private boolean copies(ServerId lane, BoardEntry board) {
    return copying.contains(new Replica(lane, board.group().number()));
  }

  /** Whether a member is silent, and all others have restarted since they last heard it. */
  private boolean isUnknown(ServerId lane, BoardEntry board) {
    long reports = unheardBy.getOrDefault(new Replica(lane, board.group().number()), 0);
    return reports > 0
        && !vitals.containsKey(lane.host())
        && reports
            >= latestRosterOf(board).stream().filter(it -> vitals.containsKey(it.host())).count();
  }

  /**
   * A member can work now and yet be of no use then: its disk is full, or another that stays cannot
   * reach it.
   */
  private List<ServerId> absentFrom(BoardEntry board) {
    List<ServerId> staying = board.involved().stream().filter(lane -> !stops(lane)).toList();
    List<Report.Vitals> working =
        staying.stream()
            .filter(lane -> works(lane, board))
            .map(lane -> requireNonNull(vitals.get(lane.host())))
            .toList();
    return staying.stream()
        .filter(lane -> !works(lane, board) || working.stream().anyMatch(it -> it.cannotUse(lane)))
        .toList();
  }

  /** A newcomer is admitted only after it has caught up, so until then it costs no majority. */
  private boolean works(ServerId lane, BoardEntry board) {
    return stays(lane)
        && (board.isDirectory() || !requireNonNull(vitals.get(lane.host())).hasFullHistory())
        && !(board.roster().contains(lane)
            && unfit.contains(new Replica(lane, board.group().number())));
  }

  private boolean stays(ServerId lane) {
    return current.contains(lane.host())
        && !claimed.contains(
            new Member(lane.host(), requireNonNull(vitals.get(lane.host())).incarnationOf(0)));
  }

  private boolean stops(ServerId lane) {
    return stopping.contains(lane.host());
  }

  private Report.StopCheck.Board describe(BoardEntry board) {
    Stream<ServerId> incomplete =
        board.roster().servers().stream().filter(lane -> !stops(lane) && copies(lane, board));
    List<ServerId> absent =
        Stream.concat(absentFrom(board).stream(), incomplete).distinct().toList();
    return new Report.StopCheck.Board(board.name(), board.roster().servers(), absent);
  }
}
