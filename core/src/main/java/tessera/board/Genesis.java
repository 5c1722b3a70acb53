package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Archival;
import tessera.app.App;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.Group;

/**
 * How a board comes by its first state: from its first message, or from the {@link Cargo} of a
 * restore that this announces.
 */
final class Genesis {
  private static final Logger LOG = LoggerFactory.getLogger(Genesis.class);

  private final Custody custody;
  private final Recorder recorder;
  private final History history;
  private final Steps steps;
  private final Shared shared;
  private final Runnable onBegun;

  // Replicated.
  private @Nullable Cargo cargo;

  private boolean isMessageUnderWay;

  /** The listener is told when the board has been made, or has begun to await its cargo. */
  Genesis(
      Custody custody,
      Recorder recorder,
      History history,
      Steps steps,
      Shared shared,
      Runnable onBegun) {
    this.custody = custody;
    this.recorder = recorder;
    this.history = history;
    this.steps = steps;
    this.shared = shared;
    this.onBegun = onBegun;
  }

  boolean isBegun() {
    return !custody.isEmpty() || cargo != null;
  }

  void create(Message.Create create, Group group) {
    if (!isBegun() && !isMessageUnderWay) {
      isMessageUnderWay = true;
      group.multicast(create.toBytes());
    }
  }

  void load(Archival.Import step, Tickets tickets, Consumer<Answer> answer) {
    Answer settled = Cargo.settled(cargo, !custody.isEmpty(), step);
    if (settled != null) {
      answer.accept(settled);
    } else {
      tickets.multicast(new Message.Imported(step), answer);
    }
  }

  void onCreate(Message.Create create) {
    isMessageUnderWay = false;
    if (isBegun()) {
      return;
    }
    cargo = Cargo.awaitedBy(create);
    if (cargo == null) {
      App app = shared.apps().named(create.app());
      try {
        var content = new Content(create.name(), app, app.create(create.initJson()), 0, recorder);
        custody.keep(new Machine(content, new Outcomes(), steps::onTurn));
      } catch (RuntimeException e) {
        shared.counters().appFailures().increment();
        LOG.error("app {} could not make board {}", app.name(), create.name(), e);
        return;
      }
    }
    onBegun.run();
  }

  Answer onImport(Archival.Import step) {
    Answer settled = Cargo.settled(cargo, !custody.isEmpty(), step);
    if (settled != null) {
      return settled;
    }
    if (step instanceof Archival.Load load) {
      return requireNonNull(cargo).load(load);
    }
    custody.keep(requireNonNull(cargo).open(shared.apps(), recorder, steps::onTurn));
    if (custody.isEmpty()) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.MALFORMED,
          "board " + step.board() + " was not loaded whole; restore it again");
    }
    history.startAt(custody.machine().content().seq());
    onBegun.run();
    return new Answer.Created(true);
  }

  /** The first message may never come, and can be sent again. */
  void onGivenUp() {
    isMessageUnderWay = false;
  }

  /** It comes last in a snapshot, and for most boards is nothing. */
  void write(Encoder out) {
    if (cargo != null) {
      cargo.write(out);
    }
  }

  void restore(Decoder in) {
    cargo = in.remaining() > 0 ? Cargo.read(in) : null;
    isMessageUnderWay = false;
  }
}
