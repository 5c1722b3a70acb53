package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.api.BackupRequest;
import tessera.api.DedupWatermarks;
import tessera.api.Event;
import tessera.app.App;
import tessera.base.Decoder;
import tessera.board.history.EditHistory;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.SeqJumps;
import tessera.group.SetAsideReader;
import tessera.group.api.SetAsideCopy;
import tessera.group.api.View;
import tessera.guard.GuardedState;
import tessera.log.Log;

/** Rebuilds a board from a copy that was set aside. It runs in the operator's command. */
public final class Salvage {
  /**
   * The board's state at the end of the copy. Multi-board edits that were only held are left out.
   *
   * @param snapshot the board as a backup holds it
   * @param json gives the state's JSON, or throws what a user's app throws
   * @param isWhole false if damage may have cost the copy its latest edits
   */
  public record Result(
      String app,
      Event.Snapshot snapshot,
      Supplier<byte[]> json,
      DedupWatermarks judged,
      boolean isWhole) {}

  private final AppRegistry apps;
  private SeqJumps jumps = new SeqJumps();
  private @Nullable BoardStateMachine machine;
  private @Nullable RestoreUpload upload;

  private Salvage(List<App> apps) {
    this.apps = new AppRegistry(apps);
  }

  /**
   * Returns nothing if the copy ends before the board was created.
   *
   * @throws tessera.board.machine.MissingAppException if the board's app is not among {@code apps}
   */
  public static Optional<Result> of(SetAsideCopy copy, Log log, List<App> apps) {
    var salvage = new Salvage(apps);
    boolean isWhole =
        SetAsideReader.replay(copy, log, salvage::restore, salvage::deliver, salvage::onView);
    return Optional.ofNullable(salvage.machine).map(machine -> resultOf(machine, isWhole));
  }

  /** Reads what {@link Board#snapshot} wrote. */
  private void restore(byte[] snapshot) {
    var in = new Decoder(snapshot);
    long format = Board.readFormat(in);
    in.number(); // The view.
    if (in.flag()) {
      machine =
          BoardStateMachine.read(
              BoardContent.read(in, apps, BoardContent.Observer.NONE), in, format, unused -> {});
      jumps = EditHistory.skip(in, format);
    } else {
      upload = RestoreUpload.readUncreated(in, format);
    }
  }

  private void deliver(byte[] bytes, long position) {
    BoardMessage message = BoardMessage.read(bytes);
    if (message instanceof BoardMessage.Create create) {
      onCreate(create);
    } else if (message instanceof BoardMessage.Imported imported) {
      onImport(imported.request());
    } else if (machine != null) {
      machine.deliver(message, position);
    }
  }

  private void onView(View view) {
    if (machine != null) {
      machine.jumpAt(view, jumps);
    }
  }

  private void onCreate(BoardMessage.Create create) {
    if (machine == null && upload == null) {
      upload = RestoreUpload.awaitedBy(create);
      if (upload == null) {
        machine =
            BoardStateMachine.create(
                create, apps.named(create.app()), jumps, BoardContent.Observer.NONE, unused -> {});
      }
    }
  }

  private void onImport(BackupRequest.Import step) {
    if (RestoreUpload.settled(upload, machine != null, step) != null) {
      return;
    }
    if (step instanceof BackupRequest.Load load) {
      requireNonNull(upload).load(load);
    } else {
      machine = requireNonNull(upload).open(apps, BoardContent.Observer.NONE, unused -> {});
    }
  }

  private static Result resultOf(BoardStateMachine machine, boolean isWhole) {
    BoardContent content = machine.content();
    return new Result(
        content.app().name(),
        new Event.Snapshot(
            content.name(),
            content.seq(),
            content.state().hash(),
            0,
            content.state() instanceof GuardedState guarded
                ? guarded.toBackup()
                : content.state().toJson(),
            List.of()),
        content.state()::toJson,
        machine.dedupTable().judged(machine.decisions().all()),
        isWhole);
  }
}
