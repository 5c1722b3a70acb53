package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.app.App;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/** Shows the known wrong answers on boards of users' apps. Each test has one assertion. */
final class OpenAppIssuesTest {
  private final List<Job> states = new ArrayList<>();
  private final ScriptedReplica replica = ScriptedReplica.ofUsersApp(new JobApp(), 4L << 30);

  @Test
  @ExpectedToFail(
      value = "only a VersionedState has its versions renewed",
      withExceptions = AssertionError.class)
  void aVersionThatALostEditMayHaveHadMatchesNothing() {
    replica.submit(replica.edit(1, "0"));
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

    states.forEach(job -> job.version ^= 4);

    assertThat(replica.ask(replica.edit(2, "1"))).isNotInstanceOf(Answer.Rejected.class);
  }

  /** Its state is a version. An edit names the version that it expects. */
  private final class JobApp implements App {
    @Override
    public String name() {
      return "job";
    }

    @Override
    public State create(byte[] initJson) {
      return restore(initJson);
    }

    @Override
    public State restore(byte[] stateJson) {
      var job = new Job(Long.parseLong(new String(stateJson, UTF_8)));
      states.add(job);
      return job;
    }

    @Override
    public void validate(byte[] opsJson) {}
  }

  private static final class Job implements State {
    long version;
    private StateHash hash;

    Job(long version) {
      this.version = version;
      this.hash = new StateHash(0, version);
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      long expected = Long.parseLong(new String(opsJson, UTF_8));
      if (expected != version) {
        return Optional.of(new Rejection("changed", "not this job"));
      }
      version = seq;
      hash = new StateHash(0, seq);
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      return new Rejection("alone", "a job is edited by itself");
    }

    @Override
    public StateHash hash() {
      return hash;
    }

    @Override
    public byte[] toJson() {
      return Long.toString(version).getBytes(UTF_8);
    }
  }
}
