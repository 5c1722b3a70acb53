package tessera.sim.check;

import java.util.List;
import tessera.api.Answer;
import tessera.api.EraId;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/** Receives the events of a simulation as they happen. */
public interface Observer {
  // What clients send and get.

  default void onSent(Call call) {}

  default void onAnswered(Call call, Answer answer) {}

  default void onWatch(Watcher watcher) {}

  default void onWatchAnswered(Watcher watcher, Answer answer) {}

  default void onShown(Watcher watcher, Event event) {}

  default void onUnwatched(Watcher watcher) {}

  // What replicas deliver, recovery included.

  default void onOpened(ReplicaId copy) {}

  /** A board has handed its group a message. */
  default void onMulticast(ReplicaId copy, byte[] message) {}

  default void onMessage(ReplicaId copy, long position, byte[] message) {}

  default void onView(ReplicaId copy, long position, View view) {}

  /**
   * The view just delivered is the first of its era, and took the board from one seq to another.
   * The edits before it were reported under the numbers at which they were applied.
   */
  default void onEraBegun(ReplicaId copy, View view, long lastSeq, long seq) {}

  /** The replica's state has another era id than before. */
  default void onEraId(ReplicaId copy, EraId era) {}

  /** The message just delivered made the board. */
  default void onCreated(ReplicaId copy, String board) {}

  /** The new board just made starts at this {@code seq} instead of 0. */
  default void onStartsAt(ReplicaId copy, long seq) {}

  /** The message just delivered applied an edit. */
  default void onApplied(ReplicaId copy, String board, long seq, Tag edit) {}

  /** The multi-board edits that hold something on a replica, whenever that may have changed. */
  default void onHolding(ReplicaId copy, long seq, List<Tag> holds) {}

  /** The replica is about to take a snapshot. These peers report that their history is whole. */
  default void onMessagesSkipped(ReplicaId copy, List<ServerId> peersInReach) {}

  default void onRestored(ReplicaId copy) {}

  /** The state that a delivery or a snapshot has just made, unless it was tampered with. */
  default void onState(ReplicaId copy, long seq, StateHash hash) {}

  /**
   * The hash of a state that the simulator has tampered with. Clients may be shown it for a time.
   */
  default void onTamperedState(StateHash hash) {}

  /** The simulator has just put a text that no edit holds into this replica's state. */
  default void onTampered(ReplicaId copy, String mark) {}

  /** The snapshot just restored, from a peer or from the replica's own disk, was tampered with. */
  default void onRestoredTampered(ReplicaId copy) {}

  /** Reports how many of this process's replicas a majority has contradicted, as of this turn. */
  default void onOutvoted(ServerId server, long replicas) {}

  default void onStatus(ReplicaId copy, Group.Status status) {}

  /** The replica has just ended the first turn in which it was willing to answer. */
  default void onServing(ReplicaId copy, long seq) {}

  /**
   * The replica has worked in a view in this process, and all that it logged for that is synced.
   */
  default void onFlushed(ReplicaId copy) {}

  /** Reports the replica's {@code seq} once faults have stopped and the fleet is idle. */
  default void onAtRest(ReplicaId copy, long seq) {}

  // Changes to rosters and boards.

  /** The replica is told that this roster should come next. */
  default void onIntended(ReplicaId copy, Roster next) {}

  /** The replica accepts an operator's declaration that only these servers are left. */
  default void onForcedReconfiguration(ReplicaId copy, List<ServerId> survivors) {}

  /** A directory has issued the era that begins with this roster. A replay reports that again. */
  default void onEraIssued(GroupId group, Roster first) {}

  /** Every copy of the group's order beyond this position and {@code seq} has been destroyed. */
  default void onOrderDestroyed(GroupId group, long position, long seq) {}

  /** The replica goes by the first roster of an era. Its log ends in a view of {@code logEra}. */
  default void onAwaitsEra(ReplicaId copy, Roster first, int logEra) {}

  /** The replica has ended a turn in the belief that this roster is installed. */
  default void onBelieves(ReplicaId copy, Roster installed) {}

  /**
   * The replica's disk, or its tombstone, records that every roster below this epoch is superseded.
   */
  default void onRemembers(ReplicaId copy, long epoch) {}

  /** The replica has erased itself, believing this roster, which leaves it out, to be installed. */
  default void onRetired(ReplicaId copy, Roster installed) {}

  /** The operator has been told that the board is gone. */
  default void onDeleted(String board) {}

  // What happens to servers. Pauses and clocks are reported for a host, all else for each lane.

  default void onStarted(ServerId server, int incarnation) {}

  default void onCrashed(ServerId server) {}

  /** The server is starting without a lane that it once had. */
  default void onLaneGone(ServerId lane) {}

  /** The process that has just been reported as crashed runs on, on a machine that was replaced. */
  default void onReplaced(ServerId server, int incarnation) {}

  default void onPaused(ServerId server) {}

  default void onResumed(ServerId server) {}

  default void onTurnEnded(ServerId server) {}

  /** The disk may have lost what it had synced. */
  default void onDiskSpoiled(ServerId server) {}

  /** What has just spoiled the disk is flipped bits, as opposed to its being old or empty. */
  default void onDiskDamaged(ServerId server) {}

  default void onWriting(ServerId server, byte[] bytes) {}

  /** The bytes are durable: they were synced, or recovery has found them. */
  default void onSynced(ServerId server, byte[] bytes) {}

  /** Like {@link #onSynced}, on a machine that has been replaced. */
  default void onSyncedByReplaced(ServerId server, byte[] bytes) {
    onSynced(server, bytes);
  }

  /** A client has named and stamped an edit, though its first attempt may reach no server. */
  default void onEditMade(Request.Edit edit) {}

  /** The edit just made is a try at the one with this index, among a feed's ordered edits. */
  default void onEditOfFeed(Tag edit, String feed, int index) {}

  /** The server has read an edit that was sent without {@code at}, and given it this one. */
  default void onStamped(Call call, long atMillis) {}

  /** From now on the server's wall clock differs by this much from the simulation's own. */
  default void onClockSet(ServerId server, long offsetMillis) {}

  /** Every monotonic clock has moved on by this much, though the simulation's own has not. */
  default void onLapsed(long nanos) {}

  /** Anything that is done to the fleet, or undone. */
  default void onFault(String what) {}

  /** Until the next fault these servers are cut off from the others, and otherwise well. */
  default void onIsolated(List<ServerId> side) {}
}
