package tessera.group.message;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.group.message.LogTrust.INTACT;
import static tessera.group.message.LogTrust.NONE;
import static tessera.group.message.LogTrust.PROVEN;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Member;
import tessera.base.ServerId;

class AdmissionsTest {
  private static final Member FIRST = new Member(new ServerId("s1"), 11);
  private static final Member SECOND = new Member(new ServerId("s1"), 22);
  private static final Member THIRD = new Member(new ServerId("s1"), 33);
  private static final long OLD_LOG = 1;
  private static final long NEW_LOG = 2;
  private static final Admissions REPLACED =
      Admissions.NONE.admit(SECOND, voter(NONE, NEW_LOG, 0), 0, 8);

  @Test
  void aReplacedLogCountsForNothingEvenAfterARestart() {
    assertThat(REPLACED.judge(FIRST, voter(PROVEN, OLD_LOG, 5)).trust()).isEqualTo(NONE);
    assertThat(REPLACED.judge(THIRD, voter(INTACT, OLD_LOG, 5)).trust()).isEqualTo(NONE);
    assertThat(REPLACED.judge(SECOND, voter(PROVEN, NEW_LOG, 8)).trust()).isEqualTo(PROVEN);
  }

  @Test
  void aProcessWhoseDiskWasCopiedIsNoLongerProven() {
    Admissions copied = Admissions.NONE.admit(SECOND, voter(INTACT, OLD_LOG, 5), 5, 8);

    assertThat(copied.judge(FIRST, voter(PROVEN, OLD_LOG, 5)).trust()).isEqualTo(INTACT);
  }

  @Test
  void aRestartThatWasAdmittedButNeverFlushedCostsTheNextNothing() {
    Admissions restarted = Admissions.NONE.admit(SECOND, voter(INTACT, OLD_LOG, 5), 5, 8);
    var vouched = new QuorumRule.Voter(PROVEN, true, new Standing(OLD_LOG, 5, 0, 8));

    assertThat(restarted.judge(THIRD, voter(INTACT, OLD_LOG, 5)).trust()).isEqualTo(INTACT);
    assertThat(restarted.judge(THIRD, vouched).trust()).isEqualTo(PROVEN);
  }

  @Test
  void anAdmissionAfterAVouchBeatsIt() {
    var vouched = new QuorumRule.Voter(PROVEN, true, new Standing(OLD_LOG, 5, 0, 7));
    Admissions copied = Admissions.NONE.admit(SECOND, voter(INTACT, OLD_LOG, 5), 5, 8);

    assertThat(copied.judge(FIRST, vouched).trust()).isEqualTo(INTACT);
  }

  @Test
  void aPredecessorThatIsProposedAgainStaysReplacedUntilItIsFlushed() {
    Admissions again = REPLACED.admit(FIRST, voter(PROVEN, OLD_LOG, 5), 8, 12);

    assertThat(again.judge(FIRST, voter(PROVEN, OLD_LOG, 5)).trust()).isEqualTo(NONE);
    assertThat(again.judge(FIRST, voter(PROVEN, OLD_LOG, 12)).trust()).isEqualTo(PROVEN);
    assertThat(again.judge(SECOND, voter(PROVEN, NEW_LOG, 8)).trust()).isEqualTo(NONE);
    assertThat(REPLACED.merge(again)).isEqualTo(again.merge(REPLACED)).isEqualTo(again);
  }

  @Test
  void aPredecessorThatMayBeDeadIsNotProposedAgain() {
    assertThat(REPLACED.admit(FIRST, voter(PROVEN, OLD_LOG, 5), 5, 12)).isEqualTo(REPLACED);
  }

  @Test
  void aViewNamesOnlyWhomItsOwnProposalAdmitted() {
    assertThat(REPLACED.mayName(SECOND, voter(NONE, NEW_LOG, 0), 8)).isTrue();
    assertThat(REPLACED.mayName(SECOND, voter(NONE, NEW_LOG, 0), 9)).isFalse();
    assertThat(REPLACED.mayName(FIRST, voter(NONE, OLD_LOG, 5), 8)).isFalse();
  }

  /**
   * A coordinator that was wiped may propose a number again, which then reaches one cut at most.
   */
  @Test
  void ofTwoLogsThatOneNumberAdmittedOnlyTheFlushedOneCounts() {
    Admissions other = Admissions.NONE.admit(THIRD, voter(NONE, 3, 0), 0, 8);

    for (Admissions both : List.of(REPLACED.merge(other), other.merge(REPLACED))) {
      assertThat(both.judge(SECOND, voter(PROVEN, NEW_LOG, 8)).trust()).isEqualTo(PROVEN);
      assertThat(both.judge(THIRD, voter(PROVEN, 3, 8)).trust()).isEqualTo(PROVEN);
      assertThat(both.judge(THIRD, voter(INTACT, 3, 5)).trust()).isEqualTo(NONE);
      assertThat(both.judge(SECOND, voter(INTACT, NEW_LOG, 5)).trust()).isEqualTo(NONE);
      assertThat(both.judge(FIRST, voter(PROVEN, OLD_LOG, 5)).trust()).isEqualTo(NONE);
    }
  }

  private static QuorumRule.Voter voter(LogTrust trust, long copy, long flushedView) {
    return new QuorumRule.Voter(
        trust, true, new Standing(copy, flushedView, 0, Standing.NOT_VOUCHED));
  }
}
