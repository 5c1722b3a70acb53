package tessera.group.replica;

import tessera.group.order.OrderedMulticast;
import tessera.group.schedule.DeliveryForecast;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;

/**
 * Loads the objects of a few replicas into the CPU cache, just before their messages are handled or
 * their steps are run. {@link tessera.base.Prefetch} explains why each hop has a loop of its own.
 */
final class ReplicaPrefetcher {
  private ReplicaPrefetcher() {}

  /** Reads what any message or step needs. */
  static int common(GroupReplica[] replicas, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += replicas[i].prefetch(0);
    }
    for (int i = 0; i < count; i++) {
      sum += replicas[i].prefetch(1);
    }
    for (int i = 0; i < count; i++) {
      sum += replicas[i].prefetch(2);
    }
    for (int i = 0; i < count; i++) {
      sum += replicas[i].prefetch(3);
    }
    return sum;
  }

  static int forAppends(GroupLog[] logs, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += logs[i].prefetchLedger(0);
    }
    for (int i = 0; i < count; i++) {
      sum += logs[i].prefetchLedger(1);
    }
    for (int i = 0; i < count; i++) {
      sum += logs[i].prefetchLedger(2);
    }
    for (int i = 0; i < count; i++) {
      sum += logs[i].prefetchLedger(3);
    }
    return sum;
  }

  static int forSteps(StepTrigger[] queued, int from, int to, DeliveryForecast forecast) {
    var replicas = new GroupReplica[to - from];
    for (int i = from; i < to; i++) {
      replicas[i - from] = (GroupReplica) queued[i];
    }
    int sum = common(replicas, replicas.length);
    for (GroupReplica replica : replicas) {
      sum += replica.pendingMulticasts().prefetch(0) + replica.delivery().prefetch(0);
    }
    return sum + forSequencers(replicas) + forDeliveries(replicas, forecast);
  }

  private static int forSequencers(GroupReplica[] replicas) {
    var sequencers = new OrderedMulticast[replicas.length];
    var logs = new GroupLog[replicas.length];
    int count = 0;
    int appends = 0;
    int sum = 0;
    for (GroupReplica replica : replicas) {
      OrderedMulticast routine = replica.routine();
      if (routine != null && !replica.isSettledFollower()) {
        sequencers[count++] = routine;
        if (hasSafeEntry(replica)) {
          sum += replica.pendingMulticasts().prefetch(1);
        } else {
          logs[appends++] = replica.groupLog();
        }
      }
    }
    for (int i = 0; i < count; i++) {
      sum += sequencers[i].prefetchSequencer(0);
    }
    for (int i = 0; i < count; i++) {
      sum += sequencers[i].prefetchSequencer(1);
    }
    for (int i = 0; i < count; i++) {
      sum += sequencers[i].prefetchSequencer(2);
    }
    return sum + forAppends(logs, appends);
  }

  /** Overwrites the array. */
  private static int forDeliveries(GroupReplica[] replicas, DeliveryForecast forecast) {
    int count = 0;
    for (GroupReplica replica : replicas) {
      if (hasSafeEntry(replica)) {
        replicas[count++] = replica;
      }
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += replicas[i].delivery().prefetch(1) + replicas[i].delivery().prefetchCheckpointer(0);
    }
    for (int i = 0; i < count; i++) {
      sum += replicas[i].delivery().prefetch(2) + replicas[i].delivery().prefetchCheckpointer(1);
    }
    for (int i = 0; i < count; i++) {
      sum += replicas[i].delivery().prefetch(3);
    }
    for (int i = 0; i < count; i++) {
      sum += replicas[i].delivery().prefetchMessages(safeThrough(replicas[i]), forecast);
    }
    return sum + forecast.prefetch();
  }

  private static boolean hasSafeEntry(GroupReplica replica) {
    return safeThrough(replica) > replica.groupLog().deliveredPosition();
  }

  private static long safeThrough(GroupReplica replica) {
    OrderedMulticast routine = replica.routine();
    return routine == null ? 0 : routine.safeThrough();
  }
}
