package tessera.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.Load;
import tessera.bench.report.Observed.Aftermath;
import tessera.bench.rig.Admin;
import tessera.bench.rig.Replica;

/**
 * Observes the boards of the server that a fault targets, before and after the fault. Its methods
 * block.
 */
final class FaultedServer {
  private final String name;
  private final URI url;
  private final Admin admin;
  private final Load load;
  private Map<String, Replica> before = Map.of();
  private double wholeAgainSeconds = Double.POSITIVE_INFINITY;

  FaultedServer(String name, URI url, Admin admin, Load load) {
    this.name = name;
    this.url = url;
    this.admin = admin;
    this.load = load;
  }

  void recordReplicas() {
    before = Replica.allOn(admin, url);
  }

  /**
   * Waits for the server to catch up, but only while the load lasts, because catching up without
   * load would prove little.
   */
  void awaitCaughtUp(long endNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    List<String> boards =
        load.rosters().entrySet().stream()
            .filter(roster -> roster.getValue().contains(name))
            .map(Map.Entry::getKey)
            .toList();
    while (System.nanoTime() + SECONDS.toNanos(1) - endNanos < 0) {
      Map<String, Long> confirmed = load.confirmedSeqs();
      SECONDS.sleep(1);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Map<String, Replica> now = Replica.allOn(admin, url);
      if (boards.stream()
          .allMatch(board -> isCaughtUp(now.get(board), confirmed.getOrDefault(board, 0L)))) {
        wholeAgainSeconds = seconds;
        return;
      }
    }
  }

  /**
   * Compares the boards with their state before the fault, or returns null if that was not
   * recorded. A board that the server no longer lists counts as having changed view.
   */
  @Nullable Aftermath aftermath() {
    Map<String, Replica> now = Replica.allOn(admin, url);
    int sequenced = 0;
    int members = 0;
    int disturbed = 0;
    for (Map.Entry<String, Replica> board : before.entrySet()) {
      Replica was = board.getValue();
      Replica is = now.get(board.getKey());
      if (was.sequencer().equals(name)) {
        sequenced++;
        members += was.members();
      } else if (is == null || is.view() != was.view()) {
        disturbed++;
      }
    }
    return before.isEmpty()
        ? null
        : new Aftermath(sequenced, members, disturbed, wholeAgainSeconds);
  }

  private static boolean isCaughtUp(@Nullable Replica replica, long seq) {
    return replica != null && replica.member() && replica.seq() >= seq;
  }
}
