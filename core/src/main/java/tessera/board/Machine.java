package tessera.board;

import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.app.App;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** A created board as a state machine: a function of the messages delivered, and nothing else. */
final class Machine {
  /** The reason given for an edit on which the application threw. */
  static final String APP_FAILED = "app_failed";

  private static final Logger LOG = LoggerFactory.getLogger(Machine.class);

  private final String name;
  private final App app;
  private final State state;
  private final Outcomes outcomes;
  private long seq;
  private boolean failureLogged;

  Machine(String name, App app, State state) {
    this(name, app, state, new Outcomes(), 0);
  }

  private Machine(String name, App app, State state, Outcomes outcomes, long seq) {
    this.name = name;
    this.app = app;
    this.state = state;
    this.outcomes = outcomes;
    this.seq = seq;
  }

  String name() {
    return name;
  }

  App app() {
    return app;
  }

  State state() {
    return state;
  }

  Outcomes outcomes() {
    return outcomes;
  }

  long seq() {
    return seq;
  }

  /** Judges one attempt. It was applied just now if {@link #seq} has grown. */
  Answer deliver(Message.Edit edit) {
    outcomes.raiseFloor(edit.floorMillis());
    Outcome outcome = outcomes.find(edit.client(), edit.n());
    if (outcome != null) {
      return outcome.toAnswer(name);
    }
    if (outcomes.isSettled(edit.client(), edit.n())) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.SETTLED,
          "this client has settled edit " + edit.n() + "; give a new edit a new n");
    }
    if (outcomes.isExpired(edit.atMillis())) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.EXPIRED,
          "'at' is older than what the board remembers; its history tells what became of the edit");
    }
    Optional<Rejection> rejection = apply(edit.opsJson());
    if (rejection.isEmpty()) {
      seq++;
    }
    outcome = new Outcome(seq, rejection.orElse(null));
    outcomes.remember(edit, outcome);
    return outcome.toAnswer(name);
  }

  /**
   * The edit is in every replica's log. If its exception escaped, it would stop them all, with all
   * their other boards, and again at each restart.
   */
  private Optional<Rejection> apply(byte[] opsJson) {
    try {
      return state.apply(opsJson, seq + 1);
    } catch (RuntimeException e) {
      if (!failureLogged) {
        failureLogged = true;
        LOG.error("app {} threw on an edit of board {} at seq {}", app.name(), name, seq, e);
      }
      // The text is replicated state, and an exception's own message may differ between JVMs.
      return Optional.of(
          new Rejection(APP_FAILED, "the application failed on this edit; see the server's log"));
    }
  }

  void write(Encoder out) {
    out.string(name).string(app.name()).bytes(state.toJson());
    outcomes.write(out);
    out.number(seq);
  }

  static Machine read(Decoder in, Apps apps) {
    String name = in.string();
    App app = apps.named(in.string());
    return new Machine(name, app, app.restore(in.bytes()), Outcomes.read(in), in.number());
  }
}
