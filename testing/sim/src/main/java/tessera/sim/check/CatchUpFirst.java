package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/**
 * Promise 6: before a replica answers, it has all that its group had applied when its server
 * started. An old disk looks like a good one, so this is asked after every start.
 */
final class CatchUpFirst implements Observer {
  private static final String PROMISE =
      "promise 6, a server that comes back catches up before it answers";

  private final Map<GroupId, Long> furthestSeq = new HashMap<>();
  private final Map<String, GroupId> groups = new HashMap<>();
  private final Map<ServerId, Map<GroupId, Long>> furthestSeqAtStart = new HashMap<>();

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    furthestSeq.merge(copy.group(), seq, Math::max);
    groups.put(board, copy.group());
  }

  @Override
  public void onStarted(ServerId server, int life) {
    furthestSeqAtStart.put(server, new HashMap<>(furthestSeq));
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    Stream.concat(Stream.of(furthestSeq), furthestSeqAtStart.values().stream())
        .forEach(seqs -> seqs.computeIfPresent(group, (unused, owed) -> Math.min(owed, seq)));
  }

  @Override
  public void onServing(ReplicaId copy, long seq) {
    long owed = owed(copy.server(), copy.group());
    require(
        seq >= owed,
        PROMISE,
        "%s serves at seq %d, though %d was applied before it started",
        copy,
        seq,
        owed);
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    GroupId group = groups.get(watcher.board());
    if (watcher.local() && group != null && event instanceof Event.Snapshot snapshot) {
      long owed = owed(watcher.server(), group);
      require(
          snapshot.seq() >= owed,
          PROMISE,
          "%s was shown seq %d, though %d was applied before that server started",
          watcher,
          snapshot.seq(),
          owed);
    }
  }

  private long owed(ServerId server, GroupId group) {
    return furthestSeqAtStart.getOrDefault(server, Map.of()).getOrDefault(group, 0L);
  }
}
