package tessera.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.link.Links;
import tessera.log.Log;

/**
 * Creates the groups that a program asks for at every start, unless they exist.
 *
 * <p>The view change that founds a group shows only that the servers of the first roster hold none
 * of its messages. The group may have moved on to other servers, or may have been founded with
 * another roster than the program names now, and a replica believes the roster that it is opened
 * with. So every other server must first agree that it knows of no such group. One that does not
 * agree says nothing, and its group finds its members by itself.
 *
 * <p>Servers that found their first group have no earlier build to go back to, so they take the
 * newest format.
 */
public final class GroupCreator {
  /** One attempt to found a group lasts for a few seconds, so this keeps one going. */
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  /** An older answer does not count, since the group may have reached its sender since. */
  private static final long ANSWER_LIFE_NANOS = SECONDS.toNanos(5);

  /**
   * A question, or its answer, which repeats it with the asker's clock reading.
   *
   * @param isNew whether the server that answers started without the log of any group
   */
  private record Inquiry(
      boolean isAnswer, GroupId group, Roster roster, long askedNanos, boolean isNew) {
    static Inquiry read(Decoder in) {
      return new Inquiry(
          in.flag(),
          new GroupId(in.int31()),
          Roster.read(in),
          in.number(),
          in.remaining() > 0 && in.flag());
    }

    void write(Encoder out) {
      roster.write(out.flag(isAnswer).number(group.number()));
      out.number(askedNanos);
      if (isNew) {
        out.flag(true);
      }
    }
  }

  /** A group that is awaited, and the answers of the servers that have agreed to it. */
  private record Creation(
      GroupId group, Roster roster, List<ServerId> others, Map<ServerId, Inquiry> agreed) {}

  private final GroupNode node;
  private final boolean isNew;
  private final Map<ServerId, Outbox> outboxes = new HashMap<>();
  private final Map<GroupId, Creation> creations = new HashMap<>();

  public GroupCreator(GroupNode node) {
    this.node = node;
    Log log = node.log();
    this.isNew =
        log.ledgers(Log.Namespace.GROUP).stream()
            .allMatch(number -> log.ledger(Log.Namespace.GROUP, number).lastIndex() == 0);
    node.links().register(Links.Protocol.CREATION, new Receiver());
  }

  /**
   * Keeps trying to found the group until this server has delivered one of its views.
   *
   * @param servers every server that the group may ever have been on
   */
  public void create(GroupId id, Roster roster, Collection<ServerId> servers) {
    ServerId self = node.self().server();
    if (roster.contains(self) && !creations.containsKey(id)) {
      List<ServerId> others =
          Stream.concat(roster.servers().stream(), servers.stream())
              .filter(server -> !server.equals(self))
              .distinct()
              .toList();
      // Members that disagreed on their ranks would keep proposing the same view numbers.
      var ranked = new Roster(roster.servers().stream().sorted().toList());
      var creation = new Creation(id, ranked, others, new HashMap<>());
      creations.put(id, creation);
      keepAsking(creation);
    }
  }

  private void keepAsking(Creation creation) {
    if (!node.groups().awaitsFirstView(creation.group())) {
      creations.remove(creation.group());
      return;
    }
    foundIfAgreed(creation);
    var question =
        new Inquiry(false, creation.group(), creation.roster(), node.clock().nanos(), false);
    creation.others().forEach(server -> outboxFor(server).post(question));
    node.clock().timer(() -> keepAsking(creation)).setAfter(RETRY_NANOS);
  }

  private void foundIfAgreed(Creation creation) {
    long nanos = node.clock().nanos();
    creation.agreed().values().removeIf(answer -> nanos - answer.askedNanos() > ANSWER_LIFE_NANOS);
    if (creation.agreed().keySet().containsAll(creation.others())
        && node.groups().awaitsFirstView(creation.group())) {
      if (isNew && creation.agreed().values().stream().allMatch(Inquiry::isNew)) {
        node.finalizeUpgrade();
      }
      node.groups().foundUnanimously(creation.group(), creation.roster());
    }
  }

  /** A founder may have a replica already. The view change asks it whether that holds a message. */
  private boolean agreesTo(GroupId id, Roster roster) {
    if (node.groups().hasHeardOf(id)) {
      return roster.contains(node.self().server())
          && node.groups().rosterOf(id).filter(own -> areAlike(own, roster)).isPresent();
    }
    Creation own = creations.get(id);
    return own == null || areAlike(own.roster(), roster);
  }

  private static boolean areAlike(Roster one, Roster other) {
    return one.epoch() == other.epoch()
        && Set.copyOf(one.servers()).equals(Set.copyOf(other.servers()));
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
      Creation creation = creations.get(inquiry.group());
      if (inquiry.isAnswer() && creation != null) {
        creation.agreed().put(from.server(), inquiry);
        foundIfAgreed(creation);
      } else if (!inquiry.isAnswer() && agreesTo(inquiry.group(), inquiry.roster())) {

        outboxFor(from.server())
            .post(
                new Inquiry(true, inquiry.group(), inquiry.roster(), inquiry.askedNanos(), isNew));
      }
    }
  }
}
