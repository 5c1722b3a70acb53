package tessera.group.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.message.GroupMessage;
import tessera.group.message.MembershipBatch;
import tessera.group.schedule.StepScheduler;
import tessera.link.Links;
import tessera.runtime.Clock;

/**
 * Gathers all that this server's replicas have to tell one other server about their views, into one
 * stream of {@link MembershipBatch}s. A replica only asks for a column, and words it when the
 * bulletin leaves, so news that has been overtaken by then is never sent.
 *
 * <p>News that somebody waits for leaves at once. So does any other, unless the server is flooded
 * with such work: then it lingers, so that datagrams leave full.
 */
public final class MembershipBatcher implements Links.Source {
  /** A view change has eight steps, and even an idle board's should be over within a second. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(40);

  /** The recipient reads a bulletin at one go, and a pressing one may be behind it. */
  private static final int MAX_COLUMNS = 256;

  /** Words one group's news. */
  public interface MessageSource {
    void write(Consumer<GroupMessage> out);
  }

  /** One group's place in the bulletins. It is in each queue at most once, which bounds them. */
  public final class GroupSlot {
    private final int group;
    private final MessageSource messageSource;
    private boolean isPressing;
    private boolean isLingering;

    private GroupSlot(int group, MessageSource messageSource) {
      this.group = group;
      this.messageSource = messageSource;
    }

    public void post(boolean isPressed) {
      if (isPressed && !isPressing) {
        isPressing = true;
        pressing.add(this);
        channel.wakeUrgently();
      } else if (!isPressing && !isLingering) {
        isLingering = true;
        lingering.add(this);
        onLingering();
      }
    }
  }

  private final StepScheduler scheduler;
  private final Links.Channel channel;
  private final Clock.Timer timer;
  private final ArrayDeque<GroupSlot> pressing = new ArrayDeque<>();
  private final ArrayDeque<GroupSlot> lingering = new ArrayDeque<>();
  private boolean isDue;

  public MembershipBatcher(ServerId recipient, Links links, StepScheduler scheduler, Clock clock) {
    this.scheduler = scheduler;
    this.channel = links.channel(recipient, Links.Protocol.BULLETIN, 0, this);
    this.timer = clock.timer(this::release);
  }

  public GroupSlot column(GroupId group, MessageSource messageSource) {
    return new GroupSlot(group.number(), messageSource);
  }

  @Override
  public byte @Nullable [] poll(Member peer) {
    var items = new ArrayList<MembershipBatch.Item>();
    int columns = 0;
    while (!pressing.isEmpty() && columns++ < MAX_COLUMNS) {
      GroupSlot groupSlot = pressing.remove();
      groupSlot.isPressing = false;
      write(groupSlot, items);
    }
    while (isDue && !lingering.isEmpty() && (items.isEmpty() || columns++ < MAX_COLUMNS)) {
      GroupSlot groupSlot = lingering.remove();
      groupSlot.isLingering = false;
      write(groupSlot, items);
    }
    isDue &= !lingering.isEmpty();
    if (items.isEmpty()) {
      return pressing.isEmpty() ? null : poll(peer);
    }
    return new MembershipBatch(items).toBytes();
  }

  private static void write(GroupSlot groupSlot, List<MembershipBatch.Item> items) {
    groupSlot.messageSource.write(
        message -> items.add(new MembershipBatch.Item(groupSlot.group, message)));
  }

  private void onLingering() {
    if (scheduler.isFlooded()) {
      timer.setWithin(LINGER_NANOS);
    } else {
      release();
    }
  }

  private void release() {
    isDue = true;
    channel.wakeUrgently();
  }
}
