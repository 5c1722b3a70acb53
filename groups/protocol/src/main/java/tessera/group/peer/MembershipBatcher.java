package tessera.group.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.message.GroupMessage;
import tessera.group.message.MembershipBatch;
import tessera.group.schedule.StepScheduler;
import tessera.link.Links;
import tessera.runtime.Clock;

/**
 * Batches the membership messages that all of this server's replicas send to one other server into
 * one stream of {@link MembershipBatch} messages. A replica only requests a slot, and builds its
 * messages when the batch is sent, so a message that is obsolete by then is never sent.
 *
 * <p>High-priority messages are sent at once. So are the others, unless the server is flooded with
 * low-priority work. They are then delayed briefly so that datagrams are full.
 */
public final class MembershipBatcher implements Links.Source {
  /** A view change has eight steps, and should finish within a second even for an idle board. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(40);

  /** So many groups fill a datagram. While batches are that full, they linger only briefly. */
  private static final int MANY_SLOTS = 32;

  private static final long BRIEF_LINGER_NANOS = MILLISECONDS.toNanos(2);

  /**
   * Limits the size of a batch, because the recipient handles it all at once and a high-priority
   * batch may be next.
   */
  private static final int MAX_SLOTS = 256;

  /**
   * A batch takes no further slot once its messages have this size without interning. That leaves
   * room for the last slot, although a status of a large roster can have several kilobytes.
   */
  private static final int FULL_BYTES = Links.MAX_MESSAGE_BYTES / 2;

  /** Builds one group's pending messages. */
  public interface MessageSource {
    void write(Consumer<GroupMessage> out);
  }

  /** One group's slot in the batches. It is in each queue at most once, which bounds the queues. */
  public final class GroupSlot {
    private final int group;
    private final MessageSource messageSource;
    private boolean isQueuedAtHighPriority;
    private boolean isLingering;

    private GroupSlot(int group, MessageSource messageSource) {
      this.group = group;
      this.messageSource = messageSource;
    }

    public void post(boolean isHighPriority) {
      if (isHighPriority && !isQueuedAtHighPriority) {
        isQueuedAtHighPriority = true;
        highPriority.add(this);
        channel.wakeUrgently();
      } else if (!isQueuedAtHighPriority && !isLingering) {
        isLingering = true;
        lingering.add(this);
        onLingering();
      }
    }
  }

  private final StepScheduler scheduler;
  private final Links.Channel channel;
  private final Clock clock;
  private final Clock.Timer timer;
  private final ArrayDeque<GroupSlot> highPriority = new ArrayDeque<>();
  private final ArrayDeque<GroupSlot> lingering = new ArrayDeque<>();
  private final Set<GroupId> groupsWithNotice = new HashSet<>();
  private boolean isDue;
  private long busyUntilNanos;

  public MembershipBatcher(ServerId recipient, Links links, StepScheduler scheduler, Clock clock) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.channel = links.channel(recipient, Links.Protocol.MEMBERSHIP_BATCH, 0, this);
    this.timer = clock.timer(this::release);
  }

  public GroupSlot slotFor(GroupId group, MessageSource messageSource) {
    return new GroupSlot(group.number(), messageSource);
  }

  /** Queues a message for a group that has no slot, unless one is still waiting to be built. */
  public void postNotice(GroupId group, MessageSource notice) {
    if (!groupsWithNotice.add(group)) {
      onLingering();
      return;
    }
    MessageSource once =
        out -> {
          groupsWithNotice.remove(group);
          notice.write(out);
        };
    slotFor(group, once).post(false);
  }

  @Override
  public boolean poll(Member peer, Encoder out) {
    var items = new ArrayList<MembershipBatch.Item>();
    var measure = new Encoder();
    int slots = 0;
    int bytes = 0;
    while (!highPriority.isEmpty() && bytes < FULL_BYTES && slots++ < MAX_SLOTS) {
      GroupSlot groupSlot = highPriority.remove();
      groupSlot.isQueuedAtHighPriority = false;
      bytes += write(groupSlot, items, measure);
    }
    while (isDue
        && !lingering.isEmpty()
        && bytes < FULL_BYTES
        && (items.isEmpty() || slots++ < MAX_SLOTS)) {
      GroupSlot groupSlot = lingering.remove();
      groupSlot.isLingering = false;
      bytes += write(groupSlot, items, measure);
    }
    isDue &= !lingering.isEmpty();
    if (items.isEmpty()) {
      return !highPriority.isEmpty() && poll(peer, out);
    }
    new MembershipBatch(items).write(out);
    return true;
  }

  /** Adds the slot's messages, and returns their size without interning. */
  private static int write(GroupSlot groupSlot, List<MembershipBatch.Item> items, Encoder measure) {
    measure.clear();
    groupSlot.messageSource.write(
        message -> {
          items.add(new MembershipBatch.Item(groupSlot.group, message));
          message.write(measure);
        });
    return measure.size();
  }

  private void onLingering() {
    if (lingering.size() >= MANY_SLOTS) {
      busyUntilNanos = clock.nanos() + LINGER_NANOS;
    }
    if (scheduler.isFlooded()) {
      timer.setWithin(clock.nanos() < busyUntilNanos ? BRIEF_LINGER_NANOS : LINGER_NANOS);
    } else {
      release();
    }
  }

  private void release() {
    isDue = true;
    channel.wakeUrgently();
  }
}
