package tessera.group.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.group.api.GroupSettings;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.StateTransferMessage.Fetch.Need;
import tessera.group.peer.GroupPeer;
import tessera.group.store.GroupLog;

/**
 * The sending side of state transfer. It answers a fetch with log entries where it can, and
 * otherwise with a snapshot in chunks.
 */
public final class StateTransferDonor {
  private final GroupLog groupLog;
  private final Checkpointer checkpointer;
  private final GroupSettings settings;

  public StateTransferDonor(GroupLog groupLog, Checkpointer checkpointer, GroupSettings settings) {
    this.groupLog = groupLog;
    this.checkpointer = checkpointer;
    this.settings = settings;
  }

  public void onFetch(GroupPeer peer, StateTransferMessage.Fetch fetch) {
    peer.onFetch(fetch);
    long delivered = groupLog.deliveredPosition();
    boolean deliveredOnly = fetch.view() == StateTransferMessage.Fetch.DELIVERED;
    long through = deliveredOnly ? delivered : groupLog.last();
    // The requester drops entries that conflict with the response, so this log must be in exactly
    // the view that it names.
    if (!deliveredOnly && groupLog.lastView() != fetch.view()) {
      peer.donate(fetch, List.of(unavailable(fetch)));
    } else if (fetch.need() == Need.SNAPSHOT
        || !groupLog.keeps(fetch.after() + 1)
        || (fetch.need() == Need.ANYTHING && prefersSnapshot(fetch.after()))) {
      donateSnapshot(peer, fetch);
    } else {
      groupLog.read(
          fetch.after() + 1,
          through,
          settings.batchBytes() * Math.min(fetch.batches(), StateTransferMessage.Fetch.MAX_BATCHES),
          entries -> {
            boolean more = fetch.after() + entries.size() < through;
            if (entries.isEmpty() && more) {
              donateSnapshot(peer, fetch);
            } else {
              peer.donate(
                  fetch,
                  List.of(new StateTransferMessage.Tail(fetch.id(), entries, delivered, more)));
            }
          });
    }
  }

  private StateTransferMessage unavailable(StateTransferMessage.Fetch fetch) {
    return new StateTransferMessage.Unavailable(fetch.id(), groupLog.delivered().end());
  }

  private boolean prefersSnapshot(long after) {
    return groupLog.deliveredPosition() - after > settings.longestTail()
        && checkpointer.reaches(after + 1);
  }

  private void donateSnapshot(GroupPeer peer, StateTransferMessage.Fetch fetch) {
    if (!peer.hasMemoryForResponse()) {
      peer.donate(fetch, List.of(unavailable(fetch)));
      return;
    }
    checkpointer.give(
        fetch.need() == Need.SNAPSHOT ? fetch.after() : fetch.after() + 1,
        snapshot ->
            peer.donate(
                fetch,
                snapshot
                    .map(bytes -> chunks(fetch.id(), bytes))
                    .orElse(List.of(unavailable(fetch)))));
  }

  private List<StateTransferMessage> chunks(long id, byte[] bytes) {
    var chunks = new ArrayList<StateTransferMessage>();
    for (int from = 0; from < bytes.length; from += settings.batchBytes()) {
      int to = Math.min(bytes.length, from + settings.batchBytes());
      chunks.add(
          new StateTransferMessage.Chunk(
              id, Arrays.copyOfRange(bytes, from, to), to < bytes.length));
    }
    return chunks;
  }
}
