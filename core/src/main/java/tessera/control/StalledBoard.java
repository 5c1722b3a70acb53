package tessera.control;

import java.util.List;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;

/**
 * A survey's findings about a board that lacks a majority.
 *
 * @param roster the latest roster that any server knows
 * @param epoch the epoch of that roster
 * @param replicas all reported replicas, including those on servers outside the roster
 */
record StalledBoard(
    BoardEntry board, List<ServerId> roster, long epoch, List<Report.Replica> replicas) {
  /**
   * Uses the latest reported roster, because a group may be ahead of the directory while the
   * directory is down.
   */
  static StalledBoard of(BoardEntry board, List<Report.Replica> replicas) {
    List<ServerId> roster = board.roster().servers();
    long epoch = board.roster().epoch();
    for (Report.Replica replica : replicas) {
      if (replica.epoch() > epoch) {
        roster = replica.roster();
        epoch = replica.epoch();
      }
    }
    return new StalledBoard(board, roster, epoch, replicas);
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
    return replicas.stream().filter(replica -> replica.view() > 0 || isIntact(replica)).toList();
  }

  /** The replicas on the roster that are not at work. */
  List<Report.Replica> idle() {
    return replicas.stream()
        .filter(replica -> !replica.isWorking() && roster.contains(replica.server()))
        .toList();
  }

  /** Returns the roster, plus any joining server that is needed to complete a roster change. */
  List<ServerId> needed() {
    return Stream.concat(
            roster.stream(), idle().stream().flatMap(replica -> replica.waitingFor().stream()))
        .distinct()
        .toList();
  }
}
