package tessera.board;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;

/** Shows the known wrong answers on boards of users' apps. Each test has one assertion. */
final class OpenAppIssuesTest {
  private final JobApp app = new JobApp();
  private final ScriptedReplica replica = ScriptedReplica.ofUsersApp(app, 4L << 30);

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
