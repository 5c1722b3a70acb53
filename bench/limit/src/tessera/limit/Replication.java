package tessera.limit;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Owns a server's boards. The sequencer numbers an edit and sends it to the followers, each server
 * logs it, and each applies it once a majority has synced it.
 */
final class Replication extends EventLoop {
  /** A confirmation waits so long for another datagram to the same follower. */
  private static final long CONFIRMATION_DELAY_NANOS = 5_000_000;

  private final int self;
  private final Layout layout;
  private final Network network;
  private final Network.Handler onRecord = this::onRecord;
  private final Log log;
  private final Applier applier;
  private final Replica[] replicas;
  private final PendingEdits pending = new PendingEdits();
  private final UnsyncedEdits unsynced = new UnsyncedEdits();
  private volatile CompletableFuture<String> statesWanted;

  Replication(int self, Layout layout, Network network, Path logFile, Applier applier) {
    this.self = self;
    this.layout = layout;
    this.network = network;
    this.applier = applier;
    log = new Log(logFile, this::wake);
    replicas = new Replica[layout.boards];
    for (int board = 0; board < layout.boards; board++) {
      if (layout.holds(self, board)) {
        replicas[board] = new Replica(self, board, layout);
        applier.bookFirstCalls(replicas[board]);
      }
    }
    poller.add(network.socket, network.socket);
  }

  /** Returns a word for each board, {@code SEQ:HASH} or {@code -}. Any thread may ask. */
  String states() {
    var states = new CompletableFuture<String>();
    statesWanted = states;
    return states.join();
  }

  /** Orders an edit that a client of this server has submitted. */
  @Override
  void onMail(byte[] bytes, int submission) {
    int at = submission + Records.SUBMITTED_EDIT;
    Replica replica = replicas[Bytes.getInt(bytes, at + Records.BOARD)];
    Bytes.setInt(bytes, at + Records.POSITION, replica.storedPosition + 1);
    int slot = store(replica, bytes, at);
    pending.connections[slot] = Bytes.getInt(bytes, submission + Records.CONNECTION);
    pending.references[slot] = Bytes.getLong(bytes, submission + Records.REFERENCE);
    for (int peers = replica.peers; peers != 0; peers &= peers - 1) {
      network
          .streamTo(Integer.numberOfTrailingZeros(peers), nowNanos)
          .put(bytes, at, Records.length(bytes, at));
    }
  }

  @Override
  void onReadable(int descriptor) {
    network.receive(onRecord);
  }

  @Override
  void finishTurn() {
    if (unsynced.hasUncommitted()) {
      unsynced.onCommitted(log.commit());
    }
    acknowledgeSyncedEdits();
    network.sendWhatIsDue(nowNanos);
    applier.flush();
    if (statesWanted != null) {
      reportStates();
    }
  }

  @Override
  long idleNanos() {
    return unsynced.oldestIsIn(log.syncedBatch()) ? 0 : LONGEST_SLEEP_NANOS;
  }

  private void onRecord(int peer, byte[] bytes, int at) {
    Replica replica = replicas[Bytes.getInt(bytes, at + Records.BOARD)];
    int position = Bytes.getInt(bytes, at + Records.POSITION);
    switch (Records.type(bytes, at)) {
      case Records.EDIT -> store(replica, bytes, at);
      case Records.ACKNOWLEDGEMENT -> onSynced(replica, peer, position);
      case Records.CONFIRMATION -> applyThrough(replica, position);
      default -> throw new IllegalStateException("a peer sent a record of an unknown type");
    }
  }

  private int store(Replica replica, byte[] bytes, int at) {
    if (Bytes.getInt(bytes, at + Records.POSITION) != ++replica.storedPosition) {
      throw new IllegalStateException("an edit came out of order");
    }
    int length = Records.length(bytes, at);
    log.append(bytes, at, length);
    unsynced.add(replica.board, replica.storedPosition);
    return pending.add(replica, bytes, at, length);
  }

  private void acknowledgeSyncedEdits() {
    for (long batch = log.syncedBatch(); unsynced.oldestIsIn(batch); unsynced.removeOldest()) {
      int board = unsynced.oldestBoard();
      int sequencer = layout.sequencer(board);
      if (sequencer == self) {
        onSynced(replicas[board], self, unsynced.oldestPosition());
      } else {
        Bytes stream = network.streamTo(sequencer, nowNanos);
        Records.putPosition(stream, Records.ACKNOWLEDGEMENT, board, unsynced.oldestPosition());
      }
    }
  }

  private void onSynced(Replica replica, int server, int position) {
    if (replica.onSynced(server, position)) {
      for (int peers = replica.peers; peers != 0; peers &= peers - 1) {
        int peer = Integer.numberOfTrailingZeros(peers);
        Bytes stream = network.streamTo(peer, nowNanos + CONFIRMATION_DELAY_NANOS);
        Records.putPosition(stream, Records.CONFIRMATION, replica.board, position);
      }
      applyThrough(replica, position);
    }
  }

  private void applyThrough(Replica replica, int position) {
    for (; replica.appliedPosition < position; replica.appliedPosition++) {
      applier.apply(replica, pending, replica.oldestSlot);
      pending.removeOldest(replica);
    }
  }

  private void reportStates() {
    var words = new StringBuilder();
    for (Replica replica : replicas) {
      if (replica == null) {
        words.append("- ");
      } else {
        BerthPlan plan = replica.plan;
        words.append("%d:%016x%016x ".formatted(plan.seq, plan.hashHigh, plan.hashLow));
      }
    }
    CompletableFuture<String> wanted = statesWanted;
    statesWanted = null;
    wanted.complete(words.toString());
  }
}
