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

/** Delivers safe entries to the application in order, or installs a snapshot that replaces them. */
public final class SafeDelivery {
  private static final Logger LOG = LoggerFactory.getLogger(SafeDelivery.class);

  /**
   * Limits a batch, so that a caller that needs the application back from the other thread does not
   * wait long.
   */
  private static final int MAX_RUN = 256;

  private final Application application;
  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final DivergenceDetector divergenceDetector;
  private final Checkpointer checkpointer;
  private final GroupResources resources;
  private final StepTrigger trigger;

  /**
   * The batch that the application is applying on another thread. Nothing is delivered meanwhile.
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
    // A diverged replica stops delivering, so that a peer's snapshot can get ahead of it.
    while (groupLog.hasSafeEntry() && !divergenceDetector.hasDiverged()) {
      // A member with pending multicasts has waiting clients, so it avoids the latency of a hand-
      // off to another thread.
      if (pendingMulticasts.isEmpty() && application.canWorkAside() && deliverAside()) {
        return;
      }
      deliverNext();
      review();
    }
    checkpointer.step();
  }

  /**
   * Hands a batch of messages to another thread. The batch ends where a peer's hash is waiting to
   * be compared, because otherwise a busy replica's state would never be confirmed.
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
      return; // A snapshot has replaced the state, or the replica is closed.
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

  /**
   * Returns whether this state differs from a peer's, and no majority has decided which is correct.
   */
  boolean isDisputed() {
    return divergenceDetector.isDisputed();
  }

  boolean needsSnapshot() {
    return divergenceDetector.hasDiverged();
  }

  /**
   * Installs a peer's snapshot, which must not be older than what was delivered here. Returns false
   * if the state does not match its confirmed hash, which can happen because a flipped bit need not
   * change the donor's incrementally maintained hash.
   */
  boolean install(GroupSnapshot snapshot) {
    if (application.digestOf(snapshot.state()) != snapshot.digest()) {
      onRefused();
      return false;
    }
    checkpointer.onLogged(snapshot);
    groupLog.install(snapshot);
    // A snapshot does not show which pending messages it includes, so resending one could deliver
    // it twice.
    pendingMulticasts.abandonAndAnnounce();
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
      case HASH_COMPARISON ->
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
