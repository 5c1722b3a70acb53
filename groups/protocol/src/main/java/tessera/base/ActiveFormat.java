package tessera.base;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The format in which a node writes to its disk and to its peers: the latest that it knows its
 * cluster to have finalized. It never falls. While it is below the build's newest, the node writes
 * nothing that an earlier build could not read, so the server can go back to that build.
 *
 * <p>The links tell it to each peer ahead of all other data, and every batch of the log names it.
 * So no node, and no log, holds anything in a later format than its own.
 */
public final class ActiveFormat {
  private final Build build;
  private final Consumer<String> fatal;
  private final List<Runnable> listeners = new ArrayList<>();
  private int number = Formats.OLDEST_WRITTEN;

  /** The callback is told why the server must stop, if its cluster has outgrown its build. */
  public ActiveFormat(Build build, Consumer<String> fatal) {
    this.build = build;
    this.fatal = fatal;
  }

  public Build build() {
    return build;
  }

  public int number() {
    return number;
  }

  /** Returns the wire versions in which this node can still hold a session. */
  public Formats.Range wire() {
    return Formats.wireOf(number, build.format());
  }

  /** The listener is called after each rise. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Stops a server that was sent to join a cluster whose format it can no longer write. */
  public void refuse(ServerId member, int ofCluster) {
    fatal.accept(
        ("the cluster of %s has format %d, but this release joins only one of format %d or later:"
                + " finalize its upgrade to 7e778559 first, or stop all its servers and start them on this release")
            .formatted(member, ofCluster, Formats.OLDEST_WRITTEN));
  }

  /** Takes note that the cluster has finalized this format, or a later one. */
  public void raiseTo(int finalized) {
    if (finalized > build.format()) {
      fatal.accept(
          "the cluster has finalized format %d, but this build's newest is %d: run the newer release"
              .formatted(finalized, build.format()));
    } else if (finalized > number) {
      number = finalized;
      listeners.forEach(Runnable::run);
    }
  }
}
