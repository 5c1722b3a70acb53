package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.base.Decoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;

final class GroupMessageTest {
  private static final ServerId SERVER = new ServerId("s1");
  private static final Multicast MULTICAST =
      new Multicast(7, Multicast.Audience.AUDIT, new byte[] {1, 2, 3});
  private static final Roster ROSTER = new Roster(3, List.of(SERVER), true);
  private static final Configuration CHANGE =
      new Configuration(ROSTER, ROSTER.with(new ServerId("s9")));
  private static final Entry.ViewStart START =
      new Entry.ViewStart(300, 4, new View(9, List.of(new Member(SERVER, -5)), CHANGE));
  private static final QuorumRule.Witness WITNESS = new QuorumRule.Witness(Trust.INTACT, true);
  private static final List<GroupMessage> ONE_OF_EACH =
      List.of(
          new Standing.Query(),
          new Standing(
              CHANGE,
              11,
              Standing.Mood.CONTENT,
              START.viewNumber(),
              START,
              9,
              WITNESS,
              Reach.STARVED,
              true),
          new Standing.Update(11, Standing.Mood.CONTENT, 10, 9, WITNESS, Reach.STARVED, true),
          new ChangeMessage.Propose(12),
          new ChangeMessage.Report(12, new Point(9, 400), true, WITNESS, 3),
          new ChangeMessage.Recheck(12, 2),
          new ChangeMessage.StillWedged(12, 2),
          new ViewMessage.Data(9, 300, List.of(MULTICAST)),
          new ViewMessage.Order(
              9,
              301,
              List.of(
                  new ViewMessage.Reference(1, 7),
                  new ViewMessage.Whole(new Entry.TokenPass(302, 9, 2)))),
          new ViewMessage.HowFar(9, 6),
          new ViewMessage.ThisFar(9, 6, 305),
          new TransferMessage.Fetch(3, 200, 9, TransferMessage.Fetch.Need.ENTRIES, 4),
          new TransferMessage.Tail(
              3, List.of(START, new Entry.Message(301, 9, 1, MULTICAST)), 299, true),
          new TransferMessage.Chunk(3, new byte[] {4}, false),
          new TransferMessage.Unavailable(3, new Point(9, 299)));

  @Test
  void eachReadsBackAsWrittenEvenWithALaterVersionsFieldsAfterIt() {
    for (GroupMessage message : ONE_OF_EACH) {
      byte[] bytes = message.toBytes();

      assertThat(GroupMessage.fromBytes(Arrays.copyOf(bytes, bytes.length + 3)))
          .usingRecursiveComparison()
          .withStrictTypeChecking()
          .isEqualTo(message);
    }
  }

  @Test
  void aBulletinKeepsTheOrderOfEachGroupsMessages() {
    var items =
        IntStream.of(70_000, 0, Integer.MAX_VALUE, 3, -1)
            .boxed()
            .flatMap(group -> ONE_OF_EACH.stream().map(each -> new Bulletin.Item(group, each)))
            .toList();

    assertThat(Bulletin.read(new Decoder(new Bulletin(items).toBytes())).items())
        .usingRecursiveComparison()
        .isEqualTo(items.stream().sorted(Comparator.comparingInt(Bulletin.Item::group)).toList());
  }

  @Test
  void whatManyGroupsSayAlikeTakesTwoBytesForEach() {
    var items =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new Bulletin.Item(20 * i, new ChangeMessage.Recheck(12, 2)))
            .toList();

    assertThat(new Bulletin(items).toBytes()).hasSizeLessThan(2_010);
  }

  @Test
  void oneThatIsCutShortIsMalformed() {
    for (GroupMessage message : ONE_OF_EACH) {
      byte[] bytes = message.toBytes();
      for (int length = 0; length < bytes.length; length++) {
        byte[] cut = Arrays.copyOf(bytes, length);

        assertThatThrownBy(() -> GroupMessage.fromBytes(cut))
            .isInstanceOf(MalformedException.class);
      }
    }
  }
}
