package tessera.directory;

import java.util.List;
import java.util.Optional;
import tessera.app.Rejection;
import tessera.base.ServerId;

/**
 * The servers that are up, for checking whether an operator's command can be carried out.
 *
 * @param down the servers that the sender believes to be down, which the directory may not know yet
 */
record LiveServers(Directory directory, List<ServerId> down) {
  static String nameOf(BoardEntry board) {
    return board.isDirectory() ? "the directory" : "board " + board.name();
  }

  /** The servers that could be given a replica. */
  List<ServerId> available() {
    return directory.positions().stream()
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
    FleetPosition position = directory.position(server);
    return position != null && !position.isDown() && !down.contains(server.host());
  }
}
