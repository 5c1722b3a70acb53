package tessera.group;

import java.util.List;
import java.util.stream.Stream;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;

/** What the replicas of a group say to each other: every input is read as both kinds. */
public final class GroupMessageTarget implements Target {
  static final Roster ROSTER = new Roster(List.of(new ServerId("a"), new ServerId("b")));
  static final View VIEW =
      new View(
          2,
          List.of(new Member(ROSTER.server(0), 1)),
          new Configuration(ROSTER, ROSTER.with(new ServerId("c"))));
  static final Multicast MULTICAST = new Multicast(1, Multicast.Audience.APPLICATION, new byte[3]);
  static final List<Entry> ENTRIES =
      List.of(
          new Entry.ViewStart(1, 1, VIEW),
          new Entry.Message(2, 2, 0, MULTICAST),
          new Entry.TokenPass(3, 2, 1));

  private final Codec<GroupMessage> codec =
      new Codec<>(GroupMessage::fromBytes, GroupMessage::toBytes);
  private final Codec<Progress> progress = Codec.of(Progress::read, Progress::write);

  @Override
  public List<byte[]> seeds() {
    Standing standing = Standing.unheard(ROSTER);
    return Stream.<GroupMessage>of(
            standing,
            standing.asUpdate(),
            new ChangeMessage.Report(3, new Point(2, 3), true, standing.witness(), 0),
            new ViewMessage.Data(2, 1, List.of(MULTICAST)),
            new ViewMessage.Order(
                2,
                1,
                List.of(new ViewMessage.Whole(ENTRIES.get(0)), new ViewMessage.Reference(0, 1))),
            new TransferMessage.Tail(1, ENTRIES, 2, false))
        .map(codec::write)
        .toList();
  }

  @Override
  public boolean feed(byte[] input) {
    return Codec.feedAll(input, codec, progress);
  }
}
