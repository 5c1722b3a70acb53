package tessera.group.state;

import tessera.group.message.LogEntry;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.Viewstamp;
import tessera.group.schedule.GroupResources;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;

/** Logs the entries that a {@link StateTransferReceiver} has fetched. */
record FetchWriter(GroupLog groupLog, HardState hardState, GroupResources resources) {
  /**
   * Logs a fetched entry. Returns false if the donor's order conflicts with a safe entry, which
   * means that a later view has superseded it.
   */
  boolean accept(LogEntry entry, long deliveredByDonor) {
    long safeThrough = Math.min(deliveredByDonor, entry.position());
    if (groupLog.holds(new Viewstamp(entry.viewNumber(), entry.position()))) {
      groupLog.markSafe(safeThrough);
      return true;
    }
    if (!groupLog.canAppend(entry)) {
      return false;
    }
    hardState.observeView(entry.viewNumber());
    groupLog.append(entry, safeThrough);
    resources.counters().entriesFetched.increment();
    return true;
  }

  /**
   * Logs what it can of a response that outlasted its transfer. It replaces no entry, and adds no
   * view beyond the promise. An entry names the one before it, so the log stays a prefix of the
   * order of its last view.
   */
  void extend(StateTransferMessage.Tail tail) {
    for (LogEntry entry : tail.entries()) {
      if (entry.position() == groupLog.last() + 1
          && entry.viewNumber() <= hardState.promise()
          && accept(entry, tail.delivered())) {
        countUntilSynced(entry.weight());
      }
    }
  }

  void countUntilSynced(int bytes) {
    if (bytes > 0) {
      resources.memory().addFetched(bytes);
      resources.log().afterSync(() -> resources.memory().addFetched(-bytes));
    }
  }
}
