package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/**
 * Checks promise 2 when one replica's state is corrupt: the corrupt state reaches no peer and no
 * disk, and no correct replica is outvoted. The fleet's recovery check verifies that it is
 * eventually detected and repaired.
 */
final class WrongStatesLose implements Observer {
  private static final String PROMISE = "a wrong state never spreads or wins";
  private static final GroupId DIRECTORY = new GroupId(0);

  private final Map<ServerId, Integer> tamperedInThisProcess = new HashMap<>();
  private final Set<String> marks = new HashSet<>();

  @Override
  public void onStarted(ServerId server, int incarnation) {
    tamperedInThisProcess.remove(server);
  }

  @Override
  public void onTampered(ReplicaId copy, String mark) {
    // Mirrors log the directory as they are shown it, like any watcher. They give it to no replica.
    if (!copy.group().equals(DIRECTORY)) {
      marks.add(mark);
    }
    tamperedInThisProcess.merge(copy.server(), 1, Integer::sum);
  }

  @Override
  public void onWriting(ServerId server, byte[] bytes) {
    for (String mark : marks) {
      require(
          !new String(bytes, ISO_8859_1).contains(mark),
          PROMISE,
          "%s logs a state that was tampered with",
          server);
    }
  }

  @Override
  public void onRestoredTampered(ReplicaId copy) {
    throw new Violation(PROMISE, copy + " restored a state that was tampered with");
  }

  @Override
  public void onOutvoted(ServerId server, long replicas) {
    int tampered = tamperedInThisProcess.getOrDefault(server, 0);
    require(
        replicas <= tampered,
        PROMISE,
        "%s has had %d replicas outvoted, and only %d tampered with",
        server,
        replicas,
        tampered);
  }
}
