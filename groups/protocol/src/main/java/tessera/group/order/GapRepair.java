package tessera.group.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.group.peer.Cursor.HELD;

import java.util.List;
import java.util.stream.IntStream;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;

/**
 * Fills gaps in this member's log by fetching entries that other members of the view are known to
 * hold. A gap arises when a message's sender has crashed or is unreachable, or when the sequencer
 * skipped entries because this member was slow. Lost datagrams do not cause gaps, because the links
 * retransmit them. It exists only while there is a gap.
 */
final class GapRepair {
  /**
   * How long a gap must last before it is fetched. The missing message may still be in flight on
   * another link.
   */
  private static final long FETCH_DELAY_NANOS = MILLISECONDS.toNanos(30);

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final StateTransferReceiver transferReceiver;
  private final StepTrigger trigger;
  private long stuckAt = -1;
  private long stuckSinceNanos;

  GapRepair(
      ViewMembers viewMembers,
      GroupLog groupLog,
      StateTransferReceiver transferReceiver,
      StepTrigger trigger) {
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.transferReceiver = transferReceiver;
    this.trigger = trigger;
  }

  void step() {
    long last = groupLog.last();
    if (!transferReceiver.isIdle()) {
      return;
    }
    if (stuckAt != last) {
      stuckAt = last;
      stuckSinceNanos = trigger.nowNanos();
    }
    if (trigger.isPast(stuckSinceNanos + FETCH_DELAY_NANOS)) {
      List<GroupPeer> holders =
          IntStream.range(0, viewMembers.count())
              .filter(
                  memberIndex ->
                      viewMembers.get(memberIndex, HELD) > last
                          && viewMembers.isPresent(memberIndex))
              .mapToObj(viewMembers::peer)
              .toList();
      if (viewMembers.isStraggler(viewMembers.own())) {
        transferReceiver.fetchViewWithPermit(holders, viewMembers.viewNumber());
      } else {
        transferReceiver.fetchGap(
            holders, viewMembers.viewNumber(), viewMembers::haveOthersAMajority);
      }
    }
  }
}
