package tessera.board;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.base.Formats;

/** Shows the known wrong answers on boards of users' apps. Each test has one assertion. */
final class OpenAppIssuesTest {
  private final JobApp app = new JobApp();
  private final ScriptedReplica replica = ScriptedReplica.ofUsersApp(app, 4L << 30);

  @Test
  @ExpectedToFail(
      value = "only the app knows which numbers of an edit are versions",
      withExceptions = AssertionError.class)
  void aSurvivorDoesNotApplyALoggedEditThatNamesALostVersion() {
    replica.format.raiseTo(Formats.RENUMBERED_EDITS);
    replica.submit(replica.edit(1, "0"));
    replica.submit(replica.edit(2, "1"));
    replica.decree();
    replica.deliverAll();
    replica.beginEra(0);

    assertThat(replica.ask(replica.edit(2, "1"))).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail(
      value = "an edit is answered before its state is checked",
      withExceptions = AssertionError.class)
  void noEditIsJudgedOnAStateWithAFlippedBit() {
    replica.ask(replica.edit(1, "0"));

    app.states.forEach(job -> job.version ^= 4);

    assertThat(replica.ask(replica.edit(2, "1"))).isNotInstanceOf(Answer.Rejected.class);
  }
}
