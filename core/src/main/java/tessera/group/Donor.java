package tessera.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tessera.group.TransferMessage.Fetch.Need;

/** Answers fetches: with the log's tail where it can, and else with a snapshot in chunks. */
final class Donor {
  private final Peers peers;
  private final Transcript transcript;
  private final Delivery delivery;
  private final GroupSettings settings;

  Donor(Peers peers, Transcript transcript, Delivery delivery, GroupSettings settings) {
    this.peers = peers;
    this.transcript = transcript;
    this.delivery = delivery;
    this.settings = settings;
  }

  void onFetch(Peer peer, TransferMessage.Fetch fetch) {
    peer.onFetch(fetch);
    long delivered = transcript.delivered().position();
    boolean deliveredOnly = fetch.view() == TransferMessage.Fetch.DELIVERED;
    long through = deliveredOnly ? delivered : transcript.last();
    // The asker will drop what disagrees with our answer, so we must be on the very order it names.
    if (!deliveredOnly && transcript.logged().view().number() != fetch.view()) {
      peer.donate(fetch, List.of(new TransferMessage.Unavailable(fetch.id())));
    } else if (fetch.need() == Need.SNAPSHOT
        || !transcript.keeps(fetch.after() + 1)
        || (fetch.need() == Need.ANYTHING && prefersSnapshot(peer, delivered - fetch.after()))) {
      donateSnapshot(peer, fetch);
    } else {
      transcript.read(
          fetch.after() + 1,
          through,
          settings.batchBytes(),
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

  /** Two members in doubt need the third to catch up and testify, however long its tail. */
  private boolean prefersSnapshot(Peer asker, long tailEntries) {
    return tailEntries > settings.longestTail()
        && delivery.canGiveSnapshot()
        && !wouldSwayAudit(asker);
  }

  /**
   * The digest that another member has found wrong may be this one's, and a copy of it would give
   * that digest a majority. An asker that is itself in doubt is served, or two such would block
   * each other.
   */
  private boolean wouldSwayAudit(Peer asker) {
    return !asker.standing().isDisputed()
        && !peers.othersAlive(other -> other.standing().isDisputed()).isEmpty();
  }

  private void donateSnapshot(Peer peer, TransferMessage.Fetch fetch) {
    peer.donate(
        fetch,
        (wouldSwayAudit(peer) ? Optional.<Snapshot>empty() : delivery.snapshot())
            .map(snapshot -> chunks(fetch.id(), snapshot.toBytes()))
            .orElse(List.of(new TransferMessage.Unavailable(fetch.id()))));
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
