package tessera.group.store;

import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.View;
import tessera.group.message.LogEntry;
import tessera.group.message.PrefixSummary;

/**
 * A {@link PrefixSummary} that moves along a group's order. It changes in place, since an object
 * that each edit left behind in a long-lived replica would have to be copied at every collection.
 */
final class MutablePrefixSummary {
  private long position;
  private View view = View.NONE;
  private long viewNumber;
  private int sequencer;
  private @Nullable ServerId sequencerServer;
  private long tokenPosition;
  private boolean hasMessages;
  private int landmarks;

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

  /** How often more than the position has changed. */
  int landmarks() {
    return landmarks;
  }

  void advance(LogEntry entry) {
    invariant(
        entry.position() == position + 1 && entry.previous().view() == viewNumber,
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
    landmarks++;
  }
}
