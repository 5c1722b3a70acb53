package tessera.group.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Counter;
import tessera.group.api.Application;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;

/** Hands safe entries to the application in order, or a snapshot in their place. */
public final class SafeDelivery {
  private static final Logger LOG = LoggerFactory.getLogger(SafeDelivery.class);

  /** So that whoever must have the application back does not wait long. */
  private static final int MAX_RUN = 256;

  private final Application application;
  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final DivergenceDetector divergenceDetector;
  private final Checkpointer checkpointer;
  private final GroupResources resources;
  private final StepTrigger trigger;

  /**
   * The run that the application is busy with on another thread. Nothing is delivered meanwhile.
   */
  private @Nullable List<Application.Delivered> aside;

  private long ownIndexView;
  private int ownIndex = -1;

  public SafeDelivery(
      Application application,
      GroupLog groupLog,
      PendingMulticasts pendingMulticasts,
      DivergenceDetector divergenceDetector,
      Checkpointer checkpointer,
      GroupResources resources,
      StepTrigger trigger) {
    this.trigger = trigger;
    this.application = application;
    this.groupLog = groupLog;
    this.pendingMulticasts = pendingMulticasts;
    this.divergenceDetector = divergenceDetector;
    this.checkpointer = checkpointer;
    this.resources = resources;
  }

  public void recover() {
    groupLog.recover(
        checkpoint -> {
          checkpointer.onLogged(checkpoint);
          restore(checkpoint);
        },
        () -> {
          while (groupLog.hasSafeEntry()) {
            deliverNext();
          }
        });
  }

  public void step() {
    if (aside != null) {
      return;
    }
    review();
    // A diverged replica stands still, so that a peer's snapshot can overtake it.
    while (groupLog.hasSafeEntry() && !divergenceDetector.hasDiverged()) {
      // With messages of its own under way a member has clients waiting, and does not make them
      // wait for a thread.
      if (pendingMulticasts.isEmpty() && application.canWorkAside() && deliverAside()) {
        return;
      }
      deliverNext();
      review();
    }
    checkpointer.step();
  }

  /**
   * A run ends where there is a digest to compare, or a busy replica would never be vouched for.
   */
  private boolean deliverAside() {
    var run = new ArrayList<Application.Delivered>(2);
    for (long position = groupLog.deliveredPosition() + 1;
        run.size() < MAX_RUN
            && groupLog.isDeliverable(position)
            && groupLog.entry(position) instanceof LogEntry.Message message
            && message.multicast().audience() == Multicast.Audience.APPLICATION;
        position++) {
      run.add(new Application.Delivered(position, message.multicast().payload()));
      if (divergenceDetector.awaits(position)) {
        break;
      }
    }
    int taken =
        run.isEmpty() ? 0 : application.onMessagesAside(run, digest -> onApplied(run, digest));
    for (int i = 0; i < taken; i++) {
      checkpointer.onDelivered(groupLog.takeSafeEntry());
      divergenceDetector.onChanged(groupLog.deliveredPosition());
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
    divergenceDetector.onDelivered(digest);
    if (groupLog.hasSafeEntry()) {
      trigger.nudge();
    } else {
      step();
      trigger.nudgeUnlessSettled();
    }
  }

  public void close() {
    aside = null;
  }

  /** Whether this state differs from a peer's, and no majority has yet said which is right. */
  boolean isDisputed() {
    return divergenceDetector.isDisputed();
  }

  boolean needsSnapshot() {
    return divergenceDetector.hasDiverged();
  }

  /**
   * Swaps in a peer's snapshot, which is not older than what was delivered here. False if it is not
   * the state that was vouched for: a flipped bit need not show in a hash that is kept by sums.
   */
  boolean install(GroupSnapshot snapshot) {
    if (application.digestOf(snapshot.state()) != snapshot.digest()) {
      onRefused();
      return false;
    }
    checkpointer.onLogged(snapshot);
    groupLog.install(snapshot);
    // A snapshot hides which of the messages it holds, and sending one again could double it.
    pendingMulticasts.startAfresh();
    resources.counters().snapshotsInstalled.increment();
    restore(snapshot);
    return true;
  }

  private void onRefused() {
    Counter refused = resources.counters().snapshotsRefused;
    refused.increment();
    if (Long.bitCount(refused.value()) == 1) {
      LOG.error("A peer's snapshot does not match its digest ({} refused so far)", refused.value());
    }
  }

  private void restore(GroupSnapshot snapshot) {
    aside = null;
    divergenceDetector.onRestored(snapshot);
    application.restore(snapshot.state());
    divergenceDetector.onDelivered();
  }

  private void review() {
    divergenceDetector.compare();
    checkpointer.takeIfDue();
  }

  private void deliverNext() {
    LogEntry entry = groupLog.takeSafeEntry();
    checkpointer.onDelivered(entry);
    if (entry instanceof LogEntry.Message message) {
      deliver(message);
    } else if (entry instanceof LogEntry.ViewStart start) {
      if (start.view().members().contains(resources.self())) {
        resources.counters().viewsInstalled.increment();
      }
      application.onView(start.position(), start.view());
    }
    divergenceDetector.onDelivered();
  }

  private void deliver(LogEntry.Message message) {
    Multicast multicast = message.multicast();
    boolean isAwaited =
        message.sender() == ownIndex() && pendingMulticasts.onDelivered(multicast.seq());
    switch (multicast.audience()) {
      case APPLICATION -> {
        divergenceDetector.onChanged(message.position());
        application.onMessage(
            message.position(),
            multicast.payload(),
            isAwaited ? multicast.seq() : Application.NO_TICKET);
      }
      case AUDIT ->
          divergenceDetector.onMessage(
              message.position(),
              groupLog.deliveredView().members().get(message.sender()).server(),
              multicast.payload());
      case NOBODY -> {}
    }
  }

  private int ownIndex() {
    if (ownIndexView != groupLog.deliveredViewNumber()) {
      ownIndexView = groupLog.deliveredViewNumber();
      ownIndex = groupLog.deliveredView().members().indexOf(resources.self());
    }
    return ownIndex;
  }
}
