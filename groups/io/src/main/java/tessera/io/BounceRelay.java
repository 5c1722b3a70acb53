package tessera.io;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import tessera.base.ServerId;
import tessera.group.GroupNode;
import tessera.link.LaneTag;

/**
 * Takes {@linkplain SocketErrors bounces} to the lanes of a port. The kernel gives a bounce to any
 * of their sockets, and only the lane that sent the datagram can check it. All lanes are then told,
 * because a machine sends another only a few bounces a second.
 */
final class BounceRelay implements Consumer<byte[]> {
  /** Runs a task on a lane's event loop. */
  interface Lane {
    void post(Consumer<GroupNode> task);
  }

  /** Beyond this many unchecked bounces, further ones are dropped. */
  private static final int MAX_WAITING = 256;

  private final List<Lane> lanes = new ArrayList<>();
  private final Semaphore room = new Semaphore(MAX_WAITING);

  void addLane(Lane lane) {
    lanes.add(lane);
  }

  @Override
  public void accept(byte[] quote) {
    int sender = LaneTag.senderOf(quote);
    if (sender >= 0 && sender < lanes.size() && room.tryAcquire()) {
      lanes.get(sender).post(node -> check(quote, node));
    }
  }

  private void check(byte[] quote, GroupNode sender) {
    room.release();
    sender.onBounce(quote, this::tellAll);
  }

  private void tellAll(ServerId peer) {
    lanes.forEach(lane -> lane.post(node -> node.liveness().onPortClosed(peer)));
  }
}
