package tessera.sim.world;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import tessera.group.api.Application.Delivered;
import tessera.sim.world.ObservedApp.Moment;
import tessera.sim.world.ObservedApp.ObservedState;

/**
 * A run of messages that a board applies on another thread. The observers want the state between
 * each two, where the board cannot be asked. So the run notes it whenever a message is taken out:
 * the last time is just before that message is applied.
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

  /** Once the run has ended: the state as each of its messages found it. */
  Moment before(int index) {
    return Objects.requireNonNull(before[index]);
  }
}
