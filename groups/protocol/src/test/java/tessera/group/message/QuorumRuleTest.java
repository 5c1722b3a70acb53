package tessera.group.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.Roster;

final class QuorumRuleTest {
  /**
   * Tries every way in which disks may lie, within the design's assumption, against every majority
   * that may have logged an entry and every set of members that may answer.
   */
  @Test
  void everyQuorumHearsFromAGoodDiskInEveryMajority() {
    for (int size = 3; size <= 7; size++) {
      Roster roster = rosterOf(size);
      int everyone = (1 << size) - 1;
      for (int lost = 0; lost <= everyone; lost++) {
        for (int oldRank = -1; oldRank < size; oldRank++) {
          int old = oldRank < 0 ? 0 : (1 << oldRank) & ~lost;
          if (Integer.bitCount(lost | old) <= size - roster.majority()) {
            checkQuorums(roster, lost, old);
          }
        }
      }
    }
  }

  private static void checkQuorums(Roster roster, int lost, int old) {
    for (int answering = 0; answering < 1 << roster.size(); answering++) {
      for (LogTrust ofGoodDisks : List.of(LogTrust.INTACT, LogTrust.PROVEN)) {
        var voters = new ArrayList<QuorumRule.Voter>();
        for (int bit = 1; bit <= answering; bit <<= 1) {
          if ((answering & bit) != 0) {
            voters.add(
                used(
                    (lost & bit) != 0
                        ? LogTrust.NONE
                        : (old & bit) != 0 ? LogTrust.INTACT : ofGoodDisks));
          }
        }
        if (QuorumRule.metBy(voters, roster, true).isPresent()) {
          int notHeardTruly = roster.size() - Integer.bitCount(answering & ~lost & ~old);
          boolean couldHideAnEntry = notHeardTruly >= roster.majority();
          assertThat(couldHideAnEntry).as("%s of %d", voters, roster.size()).isFalse();
        }
      }
    }
  }

  @Test
  void twoRestartedMembersOfThreeWaitForTheThird() {
    var two = List.of(used(LogTrust.INTACT), used(LogTrust.INTACT));
    var three = List.of(used(LogTrust.INTACT), used(LogTrust.INTACT), used(LogTrust.NONE));

    assertThat(QuorumRule.metBy(two, rosterOf(3), false)).isEmpty();
    assertThat(QuorumRule.metBy(three, rosterOf(3), false)).contains(QuorumRule.WHOLE_ROSTER);
  }

  @Test
  void blankDisksFoundAGroupOnlyUnanimouslyAndWhenAsked() {
    var blank = new QuorumRule.Voter(LogTrust.NONE, false, Standing.UNKNOWN);
    Roster roster = rosterOf(3);

    assertThat(QuorumRule.metBy(List.of(blank, blank, blank), roster, true))
        .contains(QuorumRule.FOUNDING);
    assertThat(QuorumRule.metBy(List.of(blank, blank, blank), roster, false)).isEmpty();
    assertThat(QuorumRule.metBy(List.of(blank, blank), roster, true)).isEmpty();
    assertThat(QuorumRule.metBy(List.of(blank, blank, used(LogTrust.INTACT)), roster, true))
        .isEmpty();
  }

  @Test
  void membersOfAnEarlierSwapThatCameToNothingAreNoQuorumByThemselves() {
    Roster former = rosterOf(3);
    Roster swapped = former.swapping(former.server(0), new ServerId("new")).asProposedBy(9, former);

    assertThat(QuorumRule.metBy(List.of(flushedInto(6), flushedInto(6)), swapped, false)).isEmpty();
    assertThat(QuorumRule.metBy(List.of(flushedInto(6), flushedInto(9)), swapped, false))
        .contains(QuorumRule.PROVEN_MAJORITY);
  }

  private static QuorumRule.Voter flushedInto(long view) {
    return new QuorumRule.Voter(
        LogTrust.PROVEN, true, new Standing(1, view, 1, Standing.NOT_VOUCHED));
  }

  private static QuorumRule.Voter used(LogTrust trust) {
    return new QuorumRule.Voter(trust, true, Standing.UNKNOWN);
  }

  private static Roster rosterOf(int size) {
    return new Roster(IntStream.range(0, size).mapToObj(rank -> new ServerId("s" + rank)).toList());
  }
}
