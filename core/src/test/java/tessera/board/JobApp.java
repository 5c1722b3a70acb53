package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * An app whose state is a version, and yet no {@code VersionedState}. An edit names the version
 * that it expects. A negative one always applies, and leaves that multiple of its {@code seq}.
 */
final class JobApp implements App {
  final List<Job> states = new ArrayList<>();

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
    var job = new Job(numberIn(stateJson));
    states.add(job);
    return job;
  }

  @Override
  public void validate(byte[] opsJson) {}

  private static long numberIn(byte[] json) {
    return Long.parseLong(new String(json, UTF_8));
  }

  static final class Job implements State {
    private static final Rejection CHANGED = new Rejection("changed", "not this job");

    long version;
    private StateHash hash;

    Job(long version) {
      this.version = version;
      this.hash = new StateHash(0, version);
    }

    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      long expected = numberIn(opsJson);
      if (expected >= 0 && expected != version) {
        return Optional.of(CHANGED);
      }
      version = expected < 0 ? -expected * seq : seq;
      hash = new StateHash(0, version);
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      if (numberIn(opsJson) != version) {
        return CHANGED;
      }
      return new Hold() {
        @Override
        public void apply(long seq) {
          if (Job.this.apply(opsJson, seq).isPresent()) {
            throw new IllegalStateException("the job has changed while it was held");
          }
        }

        @Override
        public void release() {}
      };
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
