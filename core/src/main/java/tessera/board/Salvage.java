package tessera.board;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.api.BackupRequest;
import tessera.api.DedupWatermarks;
import tessera.api.Event;
import tessera.app.App;
import tessera.base.Decoder;
import tessera.base.Formats;
import tessera.board.history.EditHistory;
import tessera.board.history.Origin;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.EditPart;
import tessera.board.machine.SeqJumps;
import tessera.group.SetAsideReader;
import tessera.group.api.SetAsideCopy;
import tessera.group.api.View;
import tessera.guard.GuardedState;
import tessera.log.Log;

/** Rebuilds a board from a copy that was set aside, for an export or to read a kept copy. */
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
      int retainDays,
      Map<String, String> labels,
      boolean isWhole) {}

  /** A checkpoint is copied as it is gathered and decoded, and then becomes a state. */
  private static final int HEAP_PER_CHECKPOINT_BYTE = 5;

  private final AppRegistry apps;
  private final SetAsideReader reader;
  private final BoardContent.Observer observer;
  private final SeqJumps jumps = new SeqJumps();
  private @Nullable BoardStateMachine machine;
  private @Nullable RestoreUpload upload;
  private long view;
  private int era;
  private long firstSeq;
  private boolean mayHaveEarlierEdits;
  private long origin = Origin.NONE;
  private long safeSeq;

  /** The messages that have changed the {@code seq}, and are not known to be safe yet. */
  private final ArrayDeque<Step> unsure = new ArrayDeque<>();

  private record Step(long position, long seq) {}

  /**
   * Prepares to take the copy through its {@link #reader}.
   *
   * @param edits gets each edit that is replayed, with the {@code seq} at which it is applied
   */
  public Salvage(SetAsideCopy copy, List<App> apps, Consumer<Event.Edit> edits) {
    this.apps = new AppRegistry(apps);
    this.reader = new SetAsideReader(copy, this::restore, this::deliver, this::onView);
    this.observer = new EditReporter(edits);
  }

  /**
   * Returns nothing if the copy ends before the board was created.
   *
   * @throws tessera.board.machine.MissingAppException if the board's app is not among {@code apps}
   */
  public static Optional<Result> of(SetAsideCopy copy, Log log, List<App> apps) {
    var salvage = new Salvage(copy, apps, unused -> {});
    boolean isWhole = salvage.reader.readAll(log);
    return Optional.ofNullable(salvage.machine).map(machine -> resultOf(machine, isWhole));
  }

  public SetAsideReader reader() {
    return reader;
  }

  /** Returns null until the board has been created. */
  public @Nullable BoardStateMachine machine() {
    return machine;
  }

  /** Returns the number of the last view so far. */
  public long view() {
    return view;
  }

  /** Returns the era of the last view so far. */
  public int era() {
    return era;
  }

  /** Returns the board's {@code seq} before the first edit that is replayed. */
  public long firstSeq() {
    return firstSeq;
  }

  public SeqJumps jumps() {
    return jumps;
  }

  /** See {@link Origin}. */
  public long origin() {
    return origin;
  }

  /** Returns how far the edits are known to be safe. A view change may have dropped later ones. */
  public long safeSeq() {
    while (!unsure.isEmpty() && unsure.getFirst().position() <= reader.safePosition()) {
      safeSeq = unsure.removeFirst().seq();
    }
    return safeSeq;
  }

  /** Whether the replay began from a checkpoint or a backup that had edits in it. */
  public boolean mayHaveEarlierEdits() {
    return mayHaveEarlierEdits;
  }

  /** Maps the {@code seq} at which an edit was applied to the one that it has at the end. */
  public LongUnaryOperator renumbering() {
    SeqJumps gaps = jumps; // The result must not keep the board in memory.
    return seq -> {
      long kept = gaps.lastSeqUpTo(seq);
      return kept == seq ? seq : gaps.seqOf(gaps.ordinalOf(kept) + seq - kept);
    };
  }

  /** Estimates the heap that the replay takes, or will once it has decoded its checkpoint. */
  public long heapBytes() {
    return (long) HEAP_PER_CHECKPOINT_BYTE * reader.gatheredBytes()
        + (upload == null ? 0 : upload.heapBytes())
        + (machine == null
            ? 0
            : BoardAccount.bytesOfNew(machine.content().state()) + machine.dedupTable().bytes());
  }

  private void begin(@Nullable BoardStateMachine first) {
    machine = first;
    firstSeq = first == null ? 0 : first.content().seq();
    mayHaveEarlierEdits = jumps.ordinalOf(firstSeq) > 0;
  }

  /** Reads what {@link Board#snapshot} wrote. */
  private void restore(byte[] snapshot) {
    var in = new Decoder(snapshot);
    long format = in.number();
    // The folder's format is the limit in the other direction.
    if (format < Formats.FIRST_VERSIONED) {
      Formats.requireReadable("a board's snapshot", format);
    }
    in.number(); // The view.
    if (in.flag()) {
      BoardStateMachine restored =
          BoardStateMachine.read(BoardContent.read(in, apps, observer), in, format, unused -> {});
      origin = EditHistory.skip(in, format, jumps);
      begin(restored);
      // A survivor may have applied more than this while it awaited its era.
      safeSeq = format >= Formats.FIRST_VERSIONED ? in.number() : firstSeq;
    } else {
      EditHistory.skip(in, format, jumps);
      upload = RestoreUpload.read(in);
    }
  }

  private void deliver(byte[] bytes, long position) {
    BoardMessage message = BoardMessage.read(bytes);
    if (message instanceof BoardMessage.Create create) {
      onCreate(create);
    } else if (message instanceof BoardMessage.Imported imported) {
      onImport(imported.request(), BoardMessage.formatOf(bytes));
    } else if (machine != null) {
      machine.adopt(BoardMessage.formatOf(bytes));
      if (message instanceof BoardMessage.Skip skip) {
        machine.onSkip(skip, jumps);
      } else {
        machine.deliver(message, position);
        if (machine.content().seq() > safeSeq()) {
          unsure.add(new Step(position, machine.content().seq()));
        }
      }
    }
  }

  private void onView(View installed) {
    view = installed.number();
    era = installed.roster().era();
    if (machine != null) {
      machine.onView(installed, jumps);
    }
  }

  private void onCreate(BoardMessage.Create create) {
    if (machine == null && upload == null) {
      upload = RestoreUpload.awaitedBy(create);
      if (upload == null) {
        App app = apps.named(create.app());
        begin(BoardStateMachine.create(create, app, jumps, observer, unused -> {}));
      }
    }
  }

  private void onImport(BackupRequest.Import step, int format) {
    if (RestoreUpload.settled(upload, machine != null, step) != null) {
      return;
    }
    if (step instanceof BackupRequest.Load load) {
      requireNonNull(upload).load(load);
    } else if (step instanceof BackupRequest.LoadHistory load) {
      requireNonNull(upload).history().load(load, format, jumps, unused -> {});
    } else {
      BoardStateMachine opened = requireNonNull(upload).open(format, apps, observer, unused -> {});
      if (opened != null) {
        upload.history().continueAt(opened.content().seq(), jumps);
      }
      begin(opened);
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
        machine.retainDays(),
        machine.marks().labels(),
        isWhole);
  }

  private final class EditReporter implements BoardContent.Observer {
    private final Consumer<Event.Edit> edits;

    EditReporter(Consumer<Event.Edit> edits) {
      this.edits = edits;
    }

    @Override
    public void onApplied(BoardContent content, EditPart part) {
      origin = origin != Origin.NONE ? origin : Origin.of(content, part);
      edits.accept(
          part.toEvent(
              content.name(),
              content.seq(),
              content.state().hash(),
              content.storedView(view),
              content.editMillis()));
    }

    @Override
    public void onAppFailed(boolean stateChanged) {}

    @Override
    public void onPartLost() {}

    @Override
    public void onPartStuck() {}
  }
}
