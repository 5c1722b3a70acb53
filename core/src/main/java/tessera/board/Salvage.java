package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Archival;
import tessera.api.Event;
import tessera.api.Judged;
import tessera.app.App;
import tessera.base.Decoder;
import tessera.group.Application;
import tessera.group.SetAsideCopy;
import tessera.log.Log;

/** Rebuilds a board from a copy that was set aside. It runs in the operator's command. */
public final class Salvage {
  /** The board as the whole copy leaves it. Multi-board edits that were only held are left out. */
  public record Result(String app, Event.Snapshot snapshot, Judged judged) {}

  private static final Content.Observer UNOBSERVED =
      new Content.Observer() {
        @Override
        public void onApplied(Content content, Part part) {}

        @Override
        public void onAppFailed(boolean stateChanged) {}

        @Override
        public void onPartLost() {}

        @Override
        public void onPartStuck() {}
      };

  private final Apps apps;
  private @Nullable Machine machine;
  private @Nullable Cargo cargo;

  private Salvage(List<App> apps) {
    this.apps = new Apps(apps);
  }

  /**
   * Gives nothing if the copy ends before the board was made.
   *
   * @throws MissingAppException if the board's app is not among these
   */
  public static Optional<Result> of(SetAsideCopy copy, Log log, List<App> apps) {
    var salvage = new Salvage(apps);
    copy.replay(log, salvage::restore, salvage::deliver);
    return Optional.ofNullable(salvage.machine).map(Salvage::resultOf);
  }

  /** Reads what {@link Board#snapshot} wrote. */
  private void restore(byte[] snapshot) {
    var in = new Decoder(snapshot);
    long format = Board.readFormat(in);
    in.number(); // The view.
    if (in.flag()) {
      machine = Machine.read(Content.read(in, apps, UNOBSERVED), in, format, unused -> {});
    } else {
      History.skip(in);
      cargo = in.remaining() > 0 ? Cargo.read(in) : null;
    }
  }

  private void deliver(Application.Delivered delivered) {
    Message message = Message.read(delivered.message());
    if (message instanceof Message.Create create) {
      onCreate(create);
    } else if (message instanceof Message.Imported imported) {
      onImport(imported.request());
    } else if (machine != null) {
      machine.deliver(message, delivered.position());
    }
  }

  private void onCreate(Message.Create create) {
    if (machine == null && cargo == null) {
      cargo = Cargo.awaitedBy(create);
      if (cargo == null) {
        App app = apps.named(create.app());
        var content = new Content(create.name(), app, app.create(create.initJson()), 0, UNOBSERVED);
        machine = new Machine(content, new Outcomes(), unused -> {});
      }
    }
  }

  private void onImport(Archival.Import step) {
    if (Cargo.settled(cargo, machine != null, step) != null) {
      return;
    }
    if (step instanceof Archival.Load load) {
      requireNonNull(cargo).load(load);
    } else {
      machine = requireNonNull(cargo).open(apps, UNOBSERVED, unused -> {});
    }
  }

  private static Result resultOf(Machine machine) {
    Content content = machine.content();
    return new Result(
        content.app().name(),
        new Event.Snapshot(
            content.name(),
            content.seq(),
            content.state().hash(),
            0,
            content.state().toJson(),
            List.of()),
        machine.outcomes().judged(machine.decisions().all()));
  }
}
