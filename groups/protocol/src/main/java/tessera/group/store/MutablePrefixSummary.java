package tessera.group.store;

import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.View;
import tessera.group.message.LogEntry;
import tessera.group.message.PrefixSummary;

/**
 * A {@link PrefixSummary} that advances along a group's order. It is updated in place, because a
 * new object for each edit, referenced from a long-lived replica, would have to be copied by every
 * garbage collection.
 */
final class MutablePrefixSummary {
  private long position;
  private View view = View.NONE;
  private long viewNumber;
  private int sequencer;
  private @Nullable ServerId sequencerServer;
  private long tokenPosition;
  private boolean hasMessages;
  private int summaryVersion;

  PrefixSummary prefix() {
    return new PrefixSummary(position, view, sequencer, tokenPosition, hasMessages);
  }

  long position() {
    return position;
  }

  View view() {
    return view;
  }

  long viewNumber() {
    return viewNumber;
  }

  int sequencer() {
    return sequencer;
  }

  @Nullable ServerId sequencerServer() {
    return sequencerServer;
  }

  long tokenPosition() {
    return tokenPosition;
  }

  /** Returns how many times a field other than the position has changed. */
  int summaryVersion() {
    return summaryVersion;
  }

  void advance(LogEntry entry) {
    invariant(
        entry.position() == position + 1 && entry.previousView() == viewNumber,
        "each entry follows the one that it was ordered after");
    position++;
    if (entry instanceof LogEntry.ViewStart start) {
      moveTo(new PrefixSummary(position, start.view(), 0, position, hasMessages));
    } else if (entry instanceof LogEntry.TokenPass pass) {
      moveTo(new PrefixSummary(position, view, pass.taker(), position, hasMessages));
    } else if (!hasMessages) {
      moveTo(new PrefixSummary(position, view, sequencer, tokenPosition, true));
    }
  }

  void moveTo(PrefixSummary prefix) {
    position = prefix.position();
    view = prefix.view();
    viewNumber = view.number();
    sequencer = prefix.sequencer();
    sequencerServer = position == 0 ? null : view.members().get(sequencer).server();
    tokenPosition = prefix.tokenPosition();
    hasMessages = prefix.hasMessages();
    summaryVersion++;
  }
}
