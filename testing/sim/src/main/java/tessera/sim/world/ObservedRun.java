package tessera.sim.world;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import tessera.group.api.Application.Delivered;
import tessera.sim.world.ObservedApp.Moment;
import tessera.sim.world.ObservedApp.ObservedState;

/**
 * A batch of messages that a board applies on a worker thread. The observers need the state between
 * consecutive messages, when the board cannot be queried. The batch therefore records the state
 * whenever a message is fetched from it, because the last fetch comes just before that message is
 * applied.
 */
final class ObservedRun extends AbstractList<Delivered> {
  private final List<Delivered> messages;
  private final ObservedState state;
  private final Moment[] before;

  ObservedRun(List<Delivered> messages, ObservedState state) {
    this.messages = messages;
    this.state = state;
    this.before = new Moment[messages.size()];
  }

  @Override
  public Delivered get(int index) {
    Delivered message = messages.get(index);
    before[index] = state.now();
    return message;
  }

  @Override
  public int size() {
    return messages.size();
  }

  /** Returns the state just before the given message was applied. The batch must have finished. */
  Moment before(int index) {
    return Objects.requireNonNull(before[index]);
  }
}
