package tessera.sim.check;

import java.util.OptionalLong;
import tessera.base.ServerId;

/** One watch of a board, through one server. */
public record Watcher(int id, ServerId server, String board, OptionalLong after, boolean local) {
  @Override
  public String toString() {
    return (local ? "local watch " : "watch ") + id + " (" + board + " via " + server + ")";
  }
}
