package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.base.Invariants.invariant;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.group.TransferMessage.Fetch.Need;

/**
 * Brings a replica's log level with a donor's: for a joiner, for a flush, and for repair within a
 * view. It asks for each piece when the last is on disk, so a transfer goes at the receiver's pace.
 */
final class Fetcher {
  private static final long SILENCE_NANOS = SECONDS.toNanos(5);
  private static final long REST_NANOS = MILLISECONDS.toNanos(50);

  private final Transcript transcript;
  private final Credentials credentials;
  private final Delivery delivery;
  private final Site site;
  private final Waker waker;
  private @Nullable Transfer transfer;
  private long lastId;
  private int failures;
  private long restUntilNanos;
  private long levelView;

  Fetcher(
      long lastId,
      Transcript transcript,
      Credentials credentials,
      Delivery delivery,
      Site site,
      Waker waker) {
    this.lastId = lastId;
    this.transcript = transcript;
    this.credentials = credentials;
    this.delivery = delivery;
    this.site = site;
    this.waker = waker;
  }

  /** Whether a transfer may begin. If not, the replica takes a step when one may. */
  boolean isIdle() {
    return transfer == null && waker.isPast(restUntilNanos);
  }

  long lastId() {
    return lastId;
  }

  /**
   * The view that the donor of the last complete transfer was known to work in when it was asked,
   * or 0 if no transfer has been completed since the last {@link #reset}.
   */
  long levelView() {
    return levelView;
  }

  /** Fetches a view's order, safe or not, from one of the donors. */
  void fetchView(List<Peer> donors, long view) {
    if (!donors.isEmpty()) {
      begin(donors, view, false);
    }
  }

  /**
   * As {@link #fetchView}, for a member that nobody waits for. It takes its turn with the
   * catch-ups, or a slow server would have its donors read and hold an answer for every one of its
   * boards.
   */
  void trail(List<Peer> donors, long view) {
    if (!donors.isEmpty() && site.catchUps().tryAcquire(waker)) {
      begin(donors, view, false).hasPermit = true;
    }
  }

  /** Fetches what is delivered, in the background. A diverged replica gets a snapshot this way. */
  void catchUp(List<Peer> donors) {
    if (!donors.isEmpty() && site.catchUps().tryAcquire(waker)) {
      begin(donors, TransferMessage.Fetch.DELIVERED, delivery.needsSnapshot()).hasPermit = true;
    }
  }

  /** Fetches a snapshot, and then the rest of the view's order, for a diverged member of it. */
  void rebuild(List<Peer> donors, long view) {
    if (!donors.isEmpty()) {
      begin(donors, view, true);
    }
  }

  /** What was asked in one phase may contradict the next, so answers still to come are dropped. */
  void reset() {
    end();
    levelView = 0;
    restUntilNanos = 0;
  }

  void onAnswer(Peer donor, TransferMessage answer) {
    Transfer current = transfer;
    if (current == null || answer.id() != lastId || !donor.equals(current.donor)) {
      site.counters().staleMessages.increment();
      return;
    }
    current.deadlineNanos = waker.nowNanos() + SILENCE_NANOS;
    current.bytes += answer.weight();
    if (answer instanceof TransferMessage.Tail tail) {
      onTail(current, tail);
    } else if (answer instanceof TransferMessage.Chunk chunk) {
      current.chunks.add(chunk.bytes());
      if (!chunk.more()) {
        onSnapshot(current, Snapshot.fromBytes(current.takeChunks()));
      }
    } else {
      Point delivered = ((TransferMessage.Unavailable) answer).delivered();
      if (transcript.holds(delivered)) {
        transcript.markSafe(delivered.position());
      }
      fail();
    }
  }

  void step() {
    Transfer current = transfer;
    if (current != null && (current.hasLostDonor() || waker.isPast(current.deadlineNanos))) {
      fail();
    }
  }

  /** Each failure moves on to the next donor. */
  private Transfer begin(List<Peer> donors, long view, boolean needsSnapshot) {
    invariant(transfer == null, "a replica makes one transfer at a time");
    List<Peer> brisk = donors.stream().filter(donor -> !donor.isSlow()).toList();
    List<Peer> choice = brisk.isEmpty() ? donors : brisk;
    var begun = new Transfer(choice.get(Math.floorMod(failures, choice.size())), view);
    transfer = begun;
    // Only what is delivered, or was logged in that very view, is sure to be in the donor's log.
    boolean isOnView = transcript.lastView() == view;
    long after = isOnView && !needsSnapshot ? transcript.last() : transcript.deliveredPosition();
    request(begun, after, needsSnapshot);
    return begun;
  }

  private void request(Transfer current, long after, boolean needsSnapshot) {
    current.deadlineNanos = waker.nowNanos() + SILENCE_NANOS;
    current.askedNanos = waker.nowNanos();
    boolean needsEntries = current.hasHadSnapshot || delivery.isDisputed();
    Need need = needsSnapshot ? Need.SNAPSHOT : needsEntries ? Need.ENTRIES : Need.ANYTHING;
    current.donor.request(
        new TransferMessage.Fetch(++lastId, after, current.view, need, current.batches));
    waker.wake();
  }

  private void requestAfterSync(Transfer current, long after) {
    site.log()
        .afterSync(
            () -> {
              if (current.equals(transfer)) {
                request(current, after, false);
              }
            });
  }

  private void onTail(Transfer current, TransferMessage.Tail tail) {
    long position = 0;
    for (Entry entry : tail.entries()) {
      position = entry.position();
      if (position > transcript.deliveredPosition() && !accept(entry, tail.delivered())) {
        fail();
        return;
      }
    }
    if (tail.more()) {
      // One batch a round trip may be less than the traffic, and the group may need this member.
      // But an answer that takes as long as a silence would be given up, and sent in vain.
      boolean wasPrompt = waker.nowNanos() - current.askedNanos < SILENCE_NANOS / 4;
      current.batches =
          wasPrompt
              ? Math.min(2 * current.batches, TransferMessage.Fetch.MAX_BATCHES)
              : Math.max(current.batches / 2, 1);
      requestAfterSync(current, position);
    } else {
      end();
      levelView = current.donorView;
    }
  }

  /** False if the donor's order contradicts a safe entry: a later view has overtaken it. */
  private boolean accept(Entry entry, long deliveredByDonor) {
    long safeThrough = Math.min(deliveredByDonor, entry.position());
    if (transcript.holds(new Point(entry.viewNumber(), entry.position()))) {
      transcript.markSafe(safeThrough);
      return true;
    }
    if (!transcript.canAppend(entry)) {
      return false;
    }
    credentials.witness(entry.viewNumber());
    transcript.append(entry, safeThrough);
    site.counters().entriesFetched.increment();
    return true;
  }

  private void onSnapshot(Transfer current, Snapshot snapshot) {
    Point end = snapshot.prefix().end();
    boolean isTooOld =
        end.position() < transcript.deliveredPosition()
            || (delivery.needsSnapshot() && transcript.hasStowedAfter(end.position()));
    if (isTooOld) {
      fail();
      return;
    }
    if (transcript.holds(end) && !delivery.needsSnapshot()) {
      transcript.markSafe(end.position());
    } else if (delivery.install(snapshot)) {
      credentials.witness(end.view());
    } else {
      fail();
      return;
    }
    current.hasHadSnapshot = true;
    requestAfterSync(current, end.position());
  }

  private void fail() {
    end();
    failures++;
    restUntilNanos = waker.nowNanos() + REST_NANOS;
  }

  private void end() {
    if (transfer != null && transfer.hasPermit) {
      site.catchUps().release(transfer.bytes);
    }
    transfer = null;
  }

  /** One attempt, with one incarnation of one donor. */
  private static final class Transfer {
    final Peer donor;
    final long view;
    final long donorView;
    final @Nullable Member incarnation;
    final List<byte[]> chunks = new ArrayList<>();
    long askedNanos;
    long bytes;
    long deadlineNanos;
    int batches = 1;
    boolean hasHadSnapshot;
    boolean hasPermit;

    Transfer(Peer donor, long view) {
      this.donor = donor;
      this.view = view;
      this.donorView = donor.standing().workingView();
      this.incarnation = donor.incarnation();
    }

    boolean hasLostDonor() {
      return donor.isSuspected() || !Objects.equals(donor.incarnation(), incarnation);
    }

    byte[] takeChunks() {
      var whole = ByteBuffer.allocate(chunks.stream().mapToInt(chunk -> chunk.length).sum());
      chunks.forEach(whole::put);
      chunks.clear();
      return whole.array();
    }
  }
}
