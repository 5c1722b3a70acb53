package tessera.group.message;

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
import tessera.group.api.Configuration;
import tessera.group.api.Decree;
import tessera.group.api.Roster;
import tessera.group.api.View;

final class GroupMessageTest {
  private static final ServerId SERVER = new ServerId("s1");
  private static final Multicast MULTICAST =
      new Multicast(7, Multicast.Audience.HASH_COMPARISON, new byte[] {1, 2, 3});
  private static final Roster ROSTER = new Roster(3, List.of(SERVER), true);
  private static final Roster ISSUED =
      Roster.issued(
          65,
          List.of(SERVER),
          new Decree(-3, 1L << 38, Long.MAX_VALUE, 2, List.of(new ServerId("s2"))));
  private static final Configuration CHANGE =
      new Configuration(ROSTER, ROSTER.with(new ServerId("s9")));
  private static final LogEntry.ViewStart START =
      new LogEntry.ViewStart(300, 4, new View(9, List.of(new Member(SERVER, -5)), CHANGE));
  private static final QuorumRule.Voter WITNESS =
      new QuorumRule.Voter(LogTrust.INTACT, true, new Standing(77, 9, 2, 11));
  private static final Admissions ADMISSIONS =
      Admissions.NONE.admit(
          new Member(new ServerId("s1"), 5),
          new QuorumRule.Voter(LogTrust.NONE, false, new Standing(5, 0, 0, Standing.NOT_VOUCHED)),
          0,
          12);
  private static final List<GroupMessage> ONE_OF_EACH =
      List.of(
          new MemberStatus.Query(),
          new EraMessage.Frozen(ISSUED),
          new ProofClaim(true, 77, 78, -79),
          new EraMessage.Release(ISSUED.ratified()),
          new MemberStatus(
              CHANGE,
              11,
              MemberStatus.Activity.CONTENT,
              START.viewNumber(),
              START,
              ADMISSIONS,
              9,
              WITNESS,
              QuorumReachability.STARVED,
              true,
              false,
              true,
              false),
          new MemberStatus.Update(
              11,
              MemberStatus.Activity.CONTENT,
              10,
              9,
              WITNESS,
              QuorumReachability.STARVED,
              false,
              true,
              false,
              true),
          new ViewChangeMessage.Propose(12, ADMISSIONS),
          new ViewChangeMessage.Report(12, new Viewstamp(9, 400), true, WITNESS, 3, ADMISSIONS),
          new ViewChangeMessage.Recheck(12, 2, ADMISSIONS),
          new ViewChangeMessage.StillWedged(12, 2),
          new OrderingMessage.Data(9, 300, List.of(MULTICAST)),
          new OrderingMessage.Order(
              9,
              301,
              List.of(
                  new OrderingMessage.Reference(1, 7),
                  new OrderingMessage.Whole(new LogEntry.TokenPass(302, 9, 2)))),
          new OrderingMessage.ReadIndexRequest(9, 6),
          new OrderingMessage.ReadIndexReply(9, 6, 305, 304, -7),
          new OrderingMessage.ReadIndexDelegation(9, 6),
          new OrderingMessage.ReadIndexGrant(9, 6, 305),
          new StateTransferMessage.Fetch(
              3,
              200,
              9,
              StateTransferMessage.Fetch.Need.ENTRIES,
              4,
              true,
              new Viewstamp(8, 210),
              new StateTransferMessage.Mark(2, 77)),
          new StateTransferMessage.Tail(
              3, List.of(START, new LogEntry.Message(301, 9, 1, MULTICAST)), 299, true),
          new StateTransferMessage.Reminder(3),
          new StateTransferMessage.Cancel(3),
          new StateTransferMessage.Chunk(
              3, new StateTransferMessage.Mark(2, 77), new byte[] {4}, false),
          new StateTransferMessage.Unavailable(3, new Viewstamp(9, 299)));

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
            .flatMap(
                group -> ONE_OF_EACH.stream().map(each -> new MembershipBatch.Item(group, each)))
            .toList();

    assertThat(MembershipBatch.read(new Decoder(new MembershipBatch(items).toBytes())).items())
        .usingRecursiveComparison()
        .isEqualTo(
            items.stream().sorted(Comparator.comparingInt(MembershipBatch.Item::group)).toList());
  }

  @Test
  void whatManyGroupsSayAlikeTakesTwoBytesForEach() {
    var items =
        IntStream.range(0, 1_000)
            .mapToObj(
                i ->
                    new MembershipBatch.Item(
                        20 * i, new ViewChangeMessage.Recheck(12, 2, Admissions.NONE)))
            .toList();

    assertThat(new MembershipBatch(items).toBytes()).hasSizeLessThan(2_010);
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
