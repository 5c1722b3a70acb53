package tessera.directory;

import java.util.List;
import java.util.Optional;
import tessera.app.Rejection;
import tessera.base.ServerId;

/**
 * Who is up, for judging an operator's order.
 *
 * @param down the servers that the asker misses, which the directory may not have heard of yet
 */
record LiveServers(Directory directory, List<ServerId> down) {
  static String nameOf(BoardEntry board) {
    return board.isDirectory() ? "the directory" : "board " + board.name();
  }

  /** The servers that could be given a replica. */
  List<ServerId> available() {
    return directory.seats().stream()
        .filter(FleetPosition::isActive)
        .map(FleetPosition::id)
        .filter(this::isUp)
        .toList();
  }

  Optional<Rejection> objectionToChanging(BoardEntry board) {
    List<ServerId> missing = board.roster().servers().stream().filter(id -> !isUp(id)).toList();
    return board.roster().size() - missing.size() >= board.roster().majority()
        ? Optional.empty()
        : ChangeRejection.NO_MAJORITY.because(
            nameOf(board)
                + " has no majority without "
                + missing
                + ", so it cannot change: bring them back, or see `tessera board accept-loss`");
  }

  private boolean isUp(ServerId server) {
    FleetPosition seat = directory.seat(server);
    return seat != null && !seat.isDown() && !down.contains(server);
  }
}
