package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/**
 * Checks promise 6: before a replica answers, it has everything that its group had applied when its
 * server started. An old disk looks like a good one, so this is checked after every start.
 */
final class CatchUpFirst implements Observer {
  private static final String PROMISE =
      "promise 6, a server that comes back catches up before it answers";

  private final Map<GroupId, Long> furthestSeq = new HashMap<>();
  private final Map<String, GroupId> groups = new HashMap<>();
  private final Map<ServerId, Map<GroupId, Long>> furthestSeqAtStart = new HashMap<>();
  private final Map<ServerId, Integer> replaced = new HashMap<>();

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    furthestSeq.merge(copy.group(), seq, Math::max);
    groups.put(board, copy.group());
  }

  @Override
  public void onStarted(ServerId server, int incarnation) {
    furthestSeqAtStart.put(server, new HashMap<>(furthestSeq));
  }

  @Override
  public void onReplaced(ServerId server, int incarnation) {
    replaced.put(server, incarnation);
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    Stream.concat(Stream.of(furthestSeq), furthestSeqAtStart.values().stream())
        .forEach(
            seqs ->
                seqs.computeIfPresent(group, (unused, requiredSeq) -> Math.min(requiredSeq, seq)));
  }

  @Override
  public void onServing(ReplicaId copy, long seq) {
    if (copy.incarnation() <= replaced.getOrDefault(copy.server(), 0)) {
      return; // It started before the process whose start is on record, and has no clients.
    }
    long requiredSeq = requiredSeq(copy.server(), copy.group());
    require(
        seq >= requiredSeq,
        PROMISE,
        "%s serves at seq %d, though %d was applied before it started",
        copy,
        seq,
        requiredSeq);
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    GroupId group = groups.get(watcher.board());
    if (watcher.local() && group != null && event instanceof Event.Snapshot snapshot) {
      long requiredSeq = requiredSeq(watcher.server(), group);
      require(
          snapshot.seq() >= requiredSeq,
          PROMISE,
          "%s was shown seq %d, though %d was applied before that server started",
          watcher,
          snapshot.seq(),
          requiredSeq);
    }
  }

  private long requiredSeq(ServerId server, GroupId group) {
    return furthestSeqAtStart.getOrDefault(server, Map.of()).getOrDefault(group, 0L);
  }
}
