package tessera.group;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Counter;

/** Hands safe entries to the application in order, or a snapshot in their place. */
final class Delivery {
  private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);

  /** So that whoever must have the application back does not wait long. */
  private static final int MAX_RUN = 256;

  private final Application application;
  private final Transcript transcript;
  private final Outbox outbox;
  private final Audit audit;
  private final Checkpoints checkpoints;
  private final Site site;
  private final Waker waker;

  /**
   * The run that the application is busy with on another thread. Nothing is delivered meanwhile.
   */
  private @Nullable List<Application.Delivered> aside;

  private long seatView;
  private int ownSeat = -1;

  Delivery(
      Application application,
      Transcript transcript,
      Outbox outbox,
      Audit audit,
      Checkpoints checkpoints,
      Site site,
      Waker waker) {
    this.waker = waker;
    this.application = application;
    this.transcript = transcript;
    this.outbox = outbox;
    this.audit = audit;
    this.checkpoints = checkpoints;
    this.site = site;
  }

  void recover() {
    transcript.recover(
        checkpoint -> {
          checkpoints.onLogged(checkpoint);
          restore(checkpoint);
        },
        () -> {
          while (transcript.hasSafeEntry()) {
            deliverNext();
          }
        });
  }

  void step() {
    if (aside != null) {
      return;
    }
    review();
    // A diverged replica stands still, so that a peer's snapshot can overtake it.
    while (transcript.hasSafeEntry() && !audit.hasDiverged()) {
      // With messages of its own under way a member has clients waiting, and does not make them
      // wait for a thread.
      if (outbox.isEmpty() && application.canWorkAside() && deliverAside()) {
        return;
      }
      deliverNext();
      review();
    }
    checkpoints.step();
  }

  /**
   * A run ends where there is a digest to compare, or a busy replica would never be vouched for.
   */
  private boolean deliverAside() {
    var run = new ArrayList<Application.Delivered>(2);
    for (long position = transcript.deliveredPosition() + 1;
        run.size() < MAX_RUN
            && transcript.isDeliverable(position)
            && transcript.entry(position) instanceof Entry.Message message
            && message.multicast().audience() == Multicast.Audience.APPLICATION;
        position++) {
      run.add(new Application.Delivered(position, message.multicast().payload()));
      if (audit.awaits(position)) {
        break;
      }
    }
    int taken =
        run.isEmpty() ? 0 : application.onMessagesAside(run, digest -> onApplied(run, digest));
    for (int i = 0; i < taken; i++) {
      checkpoints.onDelivered(transcript.takeSafeEntry());
      audit.onChanged(transcript.deliveredPosition());
      aside = run;
    }
    return taken > 0;
  }

  @SuppressWarnings("ReferenceEquality")
  private void onApplied(List<Application.Delivered> run, long digest) {
    if (aside != run) {
      return; // A snapshot has overtaken it, or the replica is gone.
    }
    aside = null;
    audit.onDelivered(digest);
    if (transcript.hasSafeEntry()) {
      waker.nudge();
    } else {
      step();
      waker.nudgeUnlessSettled();
    }
  }

  void close() {
    aside = null;
  }

  /** Whether this state differs from a peer's, and no majority has yet said which is right. */
  boolean isDisputed() {
    return audit.isDisputed();
  }

  boolean needsSnapshot() {
    return audit.hasDiverged();
  }

  /**
   * Swaps in a peer's snapshot, which is not older than what was delivered here. False if it is not
   * the state that was vouched for: a flipped bit need not show in a hash that is kept by sums.
   */
  boolean install(Snapshot snapshot) {
    if (application.digestOf(snapshot.state()) != snapshot.digest()) {
      onRefused();
      return false;
    }
    checkpoints.onLogged(snapshot);
    transcript.install(snapshot);
    // A snapshot hides which of the messages it holds, and sending one again could double it.
    outbox.startAfresh();
    site.counters().snapshotsInstalled.increment();
    restore(snapshot);
    return true;
  }

  private void onRefused() {
    Counter refused = site.counters().snapshotsRefused;
    refused.increment();
    if (Long.bitCount(refused.value()) == 1) {
      LOG.error("A peer's snapshot does not match its digest ({} refused so far)", refused.value());
    }
  }

  private void restore(Snapshot snapshot) {
    aside = null;
    audit.onRestored(snapshot);
    application.restore(snapshot.state());
    audit.onDelivered();
  }

  private void review() {
    audit.compare();
    checkpoints.takeIfDue();
  }

  private void deliverNext() {
    Entry entry = transcript.takeSafeEntry();
    checkpoints.onDelivered(entry);
    if (entry instanceof Entry.Message message) {
      deliver(message);
    } else if (entry instanceof Entry.ViewStart start) {
      if (start.view().members().contains(site.self())) {
        site.counters().viewsInstalled.increment();
      }
      application.onView(start.position(), start.view());
    }
    audit.onDelivered();
  }

  private void deliver(Entry.Message message) {
    Multicast multicast = message.multicast();
    boolean isAwaited = message.sender() == ownSeat() && outbox.onDelivered(multicast.seq());
    switch (multicast.audience()) {
      case APPLICATION -> {
        audit.onChanged(message.position());
        application.onMessage(
            message.position(),
            multicast.payload(),
            isAwaited ? multicast.seq() : Application.NO_TICKET);
      }
      case AUDIT ->
          audit.onMessage(
              message.position(),
              transcript.deliveredView().members().get(message.sender()).server(),
              multicast.payload());
      case NOBODY -> {}
    }
  }

  private int ownSeat() {
    if (seatView != transcript.deliveredViewNumber()) {
      seatView = transcript.deliveredViewNumber();
      ownSeat = transcript.deliveredView().members().indexOf(site.self());
    }
    return ownSeat;
  }
}
