package tessera.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.group.TransferMessage.Fetch.Need;

/** Answers fetches: with the log's tail where it can, and else with a snapshot in chunks. */
final class Donor {
  private final Transcript transcript;
  private final Checkpoints checkpoints;
  private final GroupSettings settings;

  Donor(Transcript transcript, Checkpoints checkpoints, GroupSettings settings) {
    this.transcript = transcript;
    this.checkpoints = checkpoints;
    this.settings = settings;
  }

  void onFetch(Peer peer, TransferMessage.Fetch fetch) {
    peer.onFetch(fetch);
    long delivered = transcript.deliveredPosition();
    boolean deliveredOnly = fetch.view() == TransferMessage.Fetch.DELIVERED;
    long through = deliveredOnly ? delivered : transcript.last();
    // The asker will drop what disagrees with our answer, so we must be on the very order it names.
    if (!deliveredOnly && transcript.lastView() != fetch.view()) {
      peer.donate(fetch, List.of(unavailable(fetch)));
    } else if (fetch.need() == Need.SNAPSHOT
        || !transcript.keeps(fetch.after() + 1)
        || (fetch.need() == Need.ANYTHING && prefersSnapshot(fetch.after()))) {
      donateSnapshot(peer, fetch);
    } else {
      transcript.read(
          fetch.after() + 1,
          through,
          settings.batchBytes() * Math.min(fetch.batches(), TransferMessage.Fetch.MAX_BATCHES),
          entries -> {
            boolean more = fetch.after() + entries.size() < through;
            if (entries.isEmpty() && more) {
              donateSnapshot(peer, fetch);
            } else {
              peer.donate(
                  fetch, List.of(new TransferMessage.Tail(fetch.id(), entries, delivered, more)));
            }
          });
    }
  }

  private TransferMessage unavailable(TransferMessage.Fetch fetch) {
    return new TransferMessage.Unavailable(fetch.id(), transcript.delivered().end());
  }

  private boolean prefersSnapshot(long after) {
    return transcript.deliveredPosition() - after > settings.longestTail()
        && checkpoints.reaches(after + 1);
  }

  private void donateSnapshot(Peer peer, TransferMessage.Fetch fetch) {
    if (!peer.mayBeGiven()) {
      peer.donate(fetch, List.of(unavailable(fetch)));
      return;
    }
    checkpoints.give(
        fetch.need() == Need.SNAPSHOT ? fetch.after() : fetch.after() + 1,
        snapshot ->
            peer.donate(
                fetch,
                snapshot
                    .map(bytes -> chunks(fetch.id(), bytes))
                    .orElse(List.of(unavailable(fetch)))));
  }

  private List<TransferMessage> chunks(long id, byte[] bytes) {
    var chunks = new ArrayList<TransferMessage>();
    for (int from = 0; from < bytes.length; from += settings.batchBytes()) {
      int to = Math.min(bytes.length, from + settings.batchBytes());
      chunks.add(
          new TransferMessage.Chunk(id, Arrays.copyOfRange(bytes, from, to), to < bytes.length));
    }
    return chunks;
  }
}
