package tessera.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.link.Links;

/**
 * Creates the groups that a program asks for at every start, unless they exist.
 *
 * <p>The view change that founds a group shows only that the servers of the first roster hold none
 * of its messages. The group may have moved on to other servers, and those of the first roster may
 * have lost their disks since. So every other server must first say that it has never heard of the
 * group. A server that has heard of it says nothing, and its group finds its members by itself.
 */
public final class GroupCreator {
  /** One attempt to found a group lasts for a few seconds, so this keeps one going. */
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  /** An older answer does not count, since the group may have reached its sender since. */
  private static final long ANSWER_LIFE_NANOS = SECONDS.toNanos(5);

  /** A question, or its answer, which repeats the asker's clock reading. */
  private record Inquiry(boolean isAnswer, GroupId group, long askedNanos) {
    static Inquiry read(Decoder in) {
      return new Inquiry(in.flag(), new GroupId(in.int31()), in.number());
    }

    void write(Encoder out) {
      out.flag(isAnswer).number(group.number()).number(askedNanos);
    }
  }

  private final GroupNode node;
  private final Map<ServerId, Outbox> outboxes = new HashMap<>();

  /** For each group that is awaited, when each server that does not know it was asked. */
  private final Map<GroupId, Map<ServerId, Long>> answers = new HashMap<>();

  public GroupCreator(GroupNode node) {
    this.node = node;
    node.links().register(Links.Protocol.CREATION, new Receiver());
  }

  /**
   * Keeps trying to found the group until this server has delivered one of its views.
   *
   * @param servers every server that the group may ever have been on
   */
  public void create(GroupId id, Roster roster, Collection<ServerId> servers) {
    if (roster.contains(node.self().server())) {
      attempt(id, roster, servers.stream().filter(each -> !roster.contains(each)).toList());
    }
  }

  private void attempt(GroupId id, Roster roster, List<ServerId> outsiders) {
    if (!node.groups().awaitsFirstView(id)) {
      answers.remove(id);
      return;
    }
    long nanos = node.clock().nanos();
    Map<ServerId, Long> asked = answers.computeIfAbsent(id, unused -> new HashMap<>());
    asked.values().removeIf(askedNanos -> nanos - askedNanos > ANSWER_LIFE_NANOS);
    if (asked.keySet().containsAll(outsiders)) {
      node.groups().foundUnanimously(id, roster);
    }
    outsiders.forEach(server -> outboxFor(server).post(new Inquiry(false, id, nanos)));
    node.clock().timer(() -> attempt(id, roster, outsiders)).setAfter(RETRY_NANOS);
  }

  private Outbox outboxFor(ServerId server) {
    return outboxes.computeIfAbsent(server, Outbox::new);
  }

  /** Holds the latest question and the latest answer about each group, for one peer. */
  private final class Outbox {
    private final Map<GroupId, Inquiry> questions = new LinkedHashMap<>();
    private final Map<GroupId, Inquiry> replies = new LinkedHashMap<>();
    private final Links.Channel channel;

    Outbox(ServerId peer) {
      channel = node.links().channel(peer, Links.Protocol.CREATION, 0, this::poll);
    }

    void post(Inquiry inquiry) {
      (inquiry.isAnswer() ? replies : questions).put(inquiry.group(), inquiry);
      channel.wake();
    }

    private boolean poll(Member peer, Encoder out) {
      var waiting = (replies.isEmpty() ? questions : replies).values().iterator();
      if (!waiting.hasNext()) {
        return false;
      }
      waiting.next().write(out);
      waiting.remove();
      return true;
    }
  }

  private final class Receiver implements Links.Receiver {
    /** The clock readings of a former incarnation would mean something else to the new one. */
    @Override
    public void onSession(Member peer) {
      Outbox outbox = outboxes.get(peer.server());
      if (outbox != null) {
        outbox.replies.clear();
      }
    }

    @Override
    public void onMessage(Member from, int stream, Decoder in) {
      Inquiry inquiry = Inquiry.read(in);
      Map<ServerId, Long> asked = answers.get(inquiry.group());
      if (inquiry.isAnswer() && asked != null) {
        asked.put(from.server(), inquiry.askedNanos());
      } else if (!inquiry.isAnswer() && !node.groups().hasHeardOf(inquiry.group())) {
        outboxFor(from.server()).post(new Inquiry(true, inquiry.group(), inquiry.askedNanos()));
      }
    }
  }
}
