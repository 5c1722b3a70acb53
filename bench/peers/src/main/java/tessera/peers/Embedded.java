package tessera.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A Java library, in servers of our own behind {@link Wire}. */
record Embedded(String library, int groups, Path dir) implements Contender {
  @Override
  public List<String> command(int server, Path home) {
    var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(List.of(System.getenv("SERVER_OPTS").trim().split("\\s+")));
    command.addAll(List.of("-Duser.home=" + dir, "-Djava.io.tmpdir=" + dir));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Wire.class.getName()));
    command.addAll(List.of(library, "" + groups, "" + server, home.toString()));
    return command;
  }

  /** That makes server 0 the sequencer of JGroups. */
  @Override
  public boolean startsInTurn() {
    return library.equals("jgroups");
  }

  @Override
  public Peer connect(int server) throws IOException {
    return Wire.connect(server);
  }

  @Override
  public int leader(int takingWrites) {
    return library.equals("jgroups") ? 0 : takingWrites;
  }
}
