package tessera.group.store;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.base.WaitTracer;

/**
 * Notes when each of a replica's {@link PendingMulticasts} was logged, synced and safe. They pass
 * each step in the order sent, so one cursor for each step is enough.
 */
public final class MulticastTimes {
  private static final class Entry extends WaitTracer.Steps {
    long seq;
    long position = Long.MAX_VALUE;
    @Nullable Entry next;
  }

  private final WaitTracer tracer;
  private @Nullable Entry first;
  private @Nullable Entry last;
  private @Nullable Entry unlogged;
  private @Nullable Entry unsynced;
  private @Nullable Entry unsafe;

  MulticastTimes(WaitTracer tracer) {
    this.tracer = tracer;
  }

  void onSent(long seq) {
    var entry = new Entry();
    entry.seq = seq;
    entry.sentNanos = tracer.nanos();
    if (last == null) {
      first = entry;
    } else {
      last.next = entry;
    }
    last = entry;
    unlogged = unlogged == null ? entry : unlogged;
    unsynced = unsynced == null ? entry : unsynced;
    unsafe = unsafe == null ? entry : unsafe;
  }

  public void onLogged(long seq, long position, @Nullable ServerId sequencer) {
    for (; unlogged != null && unlogged.seq <= seq; unlogged = unlogged.next) {
      unlogged.sequencer = sequencer;
      unlogged.position = position;
      unlogged.loggedNanos = tracer.nanos();
    }
  }

  public void onSynced(long position) {
    for (; unsynced != null && unsynced.position <= position; unsynced = unsynced.next) {
      unsynced.syncedNanos = tracer.nanos();
    }
  }

  public void onSafe(long position, @Nullable ServerId lastMember) {
    for (; unsafe != null && unsafe.position <= position; unsafe = unsafe.next) {
      unsafe.safeNanos = tracer.nanos();
      unsafe.lastMember = lastMember;
    }
  }

  /** The positions that the pending messages had are no longer valid. */
  public void onNewView() {
    for (Entry entry = first; entry != null; entry = entry.next) {
      entry.spansViews = true;
    }
    unlogged = null;
    unsynced = null;
    unsafe = null;
  }

  public boolean isEmpty() {
    return first == null;
  }

  WaitTracer.@Nullable Steps removeFirst() {
    Entry removed = first;
    if (removed != null) {
      first = removed.next;
      last = first == null ? null : last;
      unlogged = unlogged == removed ? first : unlogged;
      unsynced = unsynced == removed ? first : unsynced;
      unsafe = unsafe == removed ? first : unsafe;
      removed.next = null; // A dead entry in the old generation would keep all later ones alive.
    }
    return removed;
  }
}
