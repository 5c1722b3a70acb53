package tessera.control.survey;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.group.api.Roster;

/**
 * A survey's findings about a board that lacks a majority.
 *
 * @param roster the latest roster that any server knows
 * @param epoch that roster's epoch
 * @param replicas the reported replicas, including those on servers outside the roster
 */
public record StalledBoard(
    BoardEntry board, List<ServerId> roster, long epoch, List<Report.Replica> replicas) {
  /** Uses the latest reported roster, because a group changes it before it tells the directory. */
  static StalledBoard of(BoardEntry board, List<Report.Replica> reported) {
    List<ServerId> roster = board.roster().servers();
    long epoch = board.roster().epoch();
    for (Report.Replica replica : reported) {
      if (replica.epoch() > epoch && !isUnlisted(replica, board)) {
        roster = replica.roster();
        epoch = replica.epoch();
      }
    }
    return new StalledBoard(board, roster, epoch, reported);
  }

  /**
   * Whether a replica was forced before disk format 11, and has frozen because the directory lists
   * another roster. Its era may be the higher one, and yet supersedes nothing.
   */
  private static boolean isUnlisted(Report.Replica replica, BoardEntry board) {
    return !board.isDirectory()
        && replica.status().equals(Report.Replica.FROZEN)
        && Roster.eraOf(replica.epoch()) >= board.roster().era();
  }

  public static boolean isCopy(Report.Replica replica) {
    return replica.view() > 0 || isIntact(replica);
  }

  /**
   * Whether a replica is intact. One that started empty or damaged lists itself among the servers
   * that it waits for.
   */
  static boolean isIntact(Report.Replica replica) {
    return replica.roster().contains(replica.server())
        && !replica.waitingFor().contains(replica.server());
  }

  /** The replicas that hold anything. */
  List<Report.Replica> copies() {
    return replicas.stream().filter(StalledBoard::isCopy).toList();
  }

  /** The servers whose copies are of a superseded era, even if they have yet to hear of that. */
  public List<ServerId> frozen() {
    return copies().stream()
        .filter(copy -> Roster.eraOf(copy.epoch()) < Roster.eraOf(epoch) || isUnlisted(copy, board))
        .map(Report.Replica::server)
        .distinct()
        .sorted()
        .toList();
  }

  public int highestEra() {
    return Roster.eraOf(
        replicas.stream().mapToLong(Report.Replica::epoch).reduce(epoch, Math::max));
  }

  /** Whether the directory has issued an era, and no server that answers has a log of it. */
  public boolean isEraPending() {
    return isOwnEraPending()
        || (board.roster().isDecreed()
            && copies().stream().allMatch(copy -> copy.logEra() < board.roster().era()));
  }

  /** The directory lists an era of its own only once that has begun. */
  private boolean isOwnEraPending() {
    return board.isDirectory()
        && Roster.eraOf(epoch) > board.roster().era()
        && copies().stream().allMatch(copy -> copy.logEra() < Roster.eraOf(epoch));
  }

  /**
   * Returns the copy to go on from. The era of its log counts first, since a replica may know a
   * roster of an era that it never entered. Ties go by name, so that two commands that overlap
   * choose the same copy.
   */
  public Optional<Report.Replica> bestCopy() {
    return copies().stream().max(byWorth());
  }

  private Comparator<Report.Replica> byWorth() {
    return Comparator.comparing((Report.Replica copy) -> !isUnlisted(copy, board))
        .thenComparingInt(Report.Replica::logEra)
        .thenComparingLong(Report.Replica::epoch)
        .thenComparingLong(Report.Replica::seq)
        .thenComparing(Report.Replica::server, Comparator.reverseOrder());
  }

  /**
   * Returns the first roster of the next era. A server declared lost stays on it if it reports a
   * damaged or partial copy, because that copy may hold entries that the others lack. The server
   * with the best copy is always included, even if it is a former or a joining member. So is any
   * other whose log may be longer and that is not named as lost, because a {@code seq} shows only
   * what was delivered, and only a flush compares the logs. Of two lanes of one server, the one
   * with the better copy stays.
   */
  public List<ServerId> survivors(List<ServerId> lost, Report.Replica best) {
    List<ServerId> holders =
        copies().stream().sorted(byWorth().reversed()).map(Report.Replica::server).toList();
    Stream<ServerId> peersOfBest =
        copies().stream()
            .filter(copy -> mayBeAheadOf(best, copy) && !lost.contains(copy.server().host()))
            .map(Report.Replica::server)
            .sorted();
    List<ServerId> lanes =
        Stream.concat(
                roster.stream().filter(id -> !lost.contains(id.host()) || holders.contains(id)),
                Stream.concat(Stream.of(best.server()), peersOfBest))
            .toList();
    return lanes.stream()
        .map(
            id ->
                holders.stream()
                    .filter(lanes::contains)
                    .filter(id::sameHost)
                    .findFirst()
                    .orElse(id))
        .distinct()
        .toList();
  }

  /**
   * Returns the servers that must hear of the next era although they are not in it. They include
   * those that an era which never began has left out.
   */
  public List<ServerId> leftOutBy(List<ServerId> survivors, Report.Replica best) {
    List<ServerId> earlier = board.roster().isDecreed() ? board.roster().lost() : List.of();
    return Stream.of(needed(), best.roster(), earlier)
        .flatMap(List::stream)
        .filter(server -> !survivors.contains(server))
        .distinct()
        .toList();
  }

  /**
   * Within the latest era, a copy under an earlier roster is behind. The logs of a superseded era
   * cannot be ranked by their rosters, since some may have taken one of an era that never began.
   */
  private boolean mayBeAheadOf(Report.Replica best, Report.Replica copy) {
    return copy.logEra() == best.logEra()
        && isUnlisted(copy, board) == isUnlisted(best, board)
        && (copy.epoch() == best.epoch() || best.logEra() < Roster.eraOf(epoch));
  }

  /** Returns the copies whose logs the next era may go on from. */
  public List<Report.Replica> sourcesAmong(List<ServerId> survivors, Report.Replica best) {
    return copies().stream()
        .filter(copy -> survivors.contains(copy.server()) && copy.logEra() == best.logEra())
        .toList();
  }

  /** The replicas on the roster that are not at work. */
  List<Report.Replica> idle() {
    return replicas.stream()
        .filter(replica -> !replica.isWorking() && roster.contains(replica.server()))
        .toList();
  }

  /**
   * Whether every majority includes an intact copy that has answered, so no edit can be lost. An
   * edit in a last write that was given up may be, but no later one can have depended on it.
   */
  public boolean hasEveryEdit() {
    long whole = countCurrent(it -> (isIntact(it) && it.oldDisk() == null) || hasGivenUpWrite(it));
    return roster.size() > 1 && roster.size() - whole <= roster.size() / 2;
  }

  private long countCurrent(Predicate<Report.Replica> test) {
    return idle().stream()
        .filter(it -> it.epoch() == epoch && test.test(it))
        .map(Report.Replica::server)
        .filter(server -> !supplanted().contains(server))
        .distinct()
        .count();
  }

  public boolean hasGivenUpWrite() {
    return replicas.stream().anyMatch(StalledBoard::hasGivenUpWrite);
  }

  private static boolean hasGivenUpWrite(Report.Replica replica) {
    return replica.status().equals(Report.Replica.WRITE_GIVEN_UP);
  }

  /** Whether it has a majority only with the replicas whose last writes were given up. */
  private boolean needsGivenUpWrites() {
    int half = roster.size() / 2;
    return countCurrent(StalledBoard::isIntact) <= half
        && countCurrent(it -> isIntact(it) || hasGivenUpWrite(it)) > half;
  }

  /** Whether a majority of intact replicas answers, but not without those that wait for memory. */
  boolean lacksOnlyMemory() {
    List<Report.Replica> intact =
        idle().stream().filter(StalledBoard::isIntact).distinct().toList();
    long outgrown =
        intact.stream().filter(it -> it.status().equals(Report.Replica.SHORT_OF_MEMORY)).count();
    int half = roster.size() / 2;
    return intact.size() > half && roster.size() - outgrown <= half && !isEraPending();
  }

  /** No server need be lost if an era may never have begun, or if writes were given up. */
  public boolean awaitsLossOf(List<ServerId> servers) {
    return board.roster().isDecreed()
        || isOwnEraPending()
        || needsGivenUpWrites()
        || !Collections.disjoint(ServerId.hostsOf(needed()), servers);
  }

  /** The servers that run on a log from before they were wiped or replaced. */
  List<ServerId> supplanted() {
    return idle().stream().flatMap(each -> each.supplanted().stream()).distinct().sorted().toList();
  }

  /** Returns the roster, plus any joining server that is needed to complete a roster change. */
  public List<ServerId> needed() {
    return Stream.concat(
            roster.stream(), idle().stream().flatMap(replica -> replica.waitingFor().stream()))
        .distinct()
        .toList();
  }
}
