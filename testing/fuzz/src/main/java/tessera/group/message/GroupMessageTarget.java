package tessera.group.message;

import java.util.List;
import java.util.stream.Stream;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.View;

/** Fuzzes the messages between a group's replicas. Every input is decoded as both kinds. */
public final class GroupMessageTarget implements Target {
  public static final Roster ROSTER = new Roster(List.of(new ServerId("a"), new ServerId("b")));
  public static final View VIEW =
      new View(
          2,
          List.of(new Member(ROSTER.server(0), 1)),
          new Configuration(ROSTER, ROSTER.with(new ServerId("c"))));
  static final Multicast MULTICAST = new Multicast(1, Multicast.Audience.APPLICATION, new byte[3]);
  public static final List<LogEntry> ENTRIES =
      List.of(
          new LogEntry.ViewStart(1, 1, VIEW),
          new LogEntry.Message(2, 2, 0, MULTICAST),
          new LogEntry.TokenPass(3, 2, 1));

  private final Codec<GroupMessage> codec =
      new Codec<>(GroupMessage::fromBytes, GroupMessage::toBytes);
  private final Codec<MemberProgress> progress =
      Codec.of(MemberProgress::read, MemberProgress::write);

  @Override
  public List<byte[]> seeds() {
    MemberStatus memberStatus = MemberStatus.unheard(ROSTER);
    return Stream.<GroupMessage>of(
            memberStatus,
            memberStatus.asUpdate(),
            new ViewChangeMessage.Report(
                3, new Viewstamp(2, 3), true, memberStatus.voter(), 0, memberStatus.admissions()),
            new OrderingMessage.Data(2, 1, List.of(MULTICAST)),
            new OrderingMessage.Order(
                2,
                1,
                List.of(
                    new OrderingMessage.Whole(ENTRIES.get(0)),
                    new OrderingMessage.Reference(0, 1))),
            new StateTransferMessage.Tail(1, ENTRIES, 2, false))
        .map(codec::write)
        .toList();
  }

  @Override
  public boolean feed(byte[] input) {
    return Codec.feedAll(input, codec, progress);
  }
}
