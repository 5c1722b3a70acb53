package tessera.control;

import java.util.List;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;

/**
 * What a survey has found of a board that lacks its majority.
 *
 * @param roster the latest that anyone knows of
 * @param epoch that roster's
 * @param replicas all that were reported, also by servers that are not on the roster
 */
record StalledBoard(
    BoardEntry board, List<ServerId> roster, long epoch, List<Report.Replica> replicas) {
  /** With the directory down, a group may be ahead of it. */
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

  /** A replica that started empty or damaged lists itself among those that it waits for. */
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

  /** The roster, and any newcomer without whom a change of roster cannot be finished. */
  List<ServerId> needed() {
    return Stream.concat(
            roster.stream(), idle().stream().flatMap(replica -> replica.waitingFor().stream()))
        .distinct()
        .toList();
  }
}
