package tessera.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A system under trial: how its servers are started, and how they are reached. */
interface Contender {
  static Contender named(String name, int groups, Path dir) throws IOException {
    return switch (name) {
      case "tessera" -> new Tessera(groups, dir);
      case "etcd" -> new Etcd();
      default -> new Embedded(name, groups, dir);
    };
  }

  List<String> command(int server, Path home);

  /** Whether each server must be up before the next is started. */
  default boolean startsInTurn() {
    return false;
  }

  /** Once all servers listen. */
  default void found() throws IOException, InterruptedException {}

  Peer connect(int server) throws IOException;

  /** The server that orders the hottest group, whose writes now go to {@code takingWrites}. */
  default int leader(int takingWrites) throws IOException {
    return takingWrites;
  }

  /** Whether a server that does not lead takes writes, and says nothing of who does. */
  default boolean forwardsSilently() {
    return false;
  }

  default boolean runsOnJvm() {
    return true;
  }
}
