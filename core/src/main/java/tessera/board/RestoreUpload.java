package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.RestoreImage;
import tessera.app.App;
import tessera.app.State;
import tessera.base.ByteSource;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.board.history.EditHistory;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.machine.PreparedEdit;
import tessera.board.machine.SeqJumps;
import tessera.migration.ReplayRules;

/**
 * Collects a restored board's {@link RestoreImage}, which is too large for one message, and
 * afterwards records which restore the board came from. Until the upload is opened the board is not
 * created, and so refuses all other requests.
 *
 * <p>From its first piece, an upload counts for the heap that its board will take. A restore that
 * does not fit is therefore stopped while it loads, and opening a board needs no further room.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
public final class RestoreUpload {
  /** Several times the largest state of a built-in app. */
  public static final int MAX_BYTES = 64 << 20;

  /** No client's {@code init} can start with this, since it is JSON. */
  private static final String INIT_PREFIX = "restore:";

  private final String board;
  private final String app;
  private final long origin;
  private final UploadedHistory history = new UploadedHistory();
  private UploadedImage image = new UploadedImage();
  private int announcedBytes;

  private RestoreUpload(String board, String app, long origin) {
    this.board = board;
    this.app = app;
    this.origin = origin;
  }

  /** The {@code init} of a board that is to await this restore. */
  public static String initFor(long origin) {
    return INIT_PREFIX + origin;
  }

  /** Returns the most heap that a board takes, as this image or once it is opened. */
  public static int heapBytesOf(RestoreImage image, App app) {
    DedupTable judged = DedupTable.after(image.judged());
    long opened = BoardAccount.bytesOf(app.restore(image.state()), judged) + judged.bytes();
    return (int) Math.min(Integer.MAX_VALUE, Math.max(opened, image.toBytes().length));
  }

  /** Returns the upload that the message announces, or null for an ordinary board. */
  static @Nullable RestoreUpload awaitedBy(BoardMessage.Create create) {
    String init = new String(create.initJson(), UTF_8);
    return init.startsWith(INIT_PREFIX)
        ? new RestoreUpload(
            create.name(), create.app(), Long.parseLong(init.substring(INIT_PREFIX.length())))
        : null;
  }

  /** Returns the answer to a request that can have no effect now or later, and otherwise null. */
  static @Nullable Answer settled(
      @Nullable RestoreUpload upload, boolean isOpen, BackupRequest.Import request) {
    if (upload == null || upload.origin != request.origin()) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.CONFLICT,
          "board " + request.board() + " exists, and does not come from this restore");
    }
    return isOpen ? new Answer.Created(false) : null;
  }

  UploadedHistory history() {
    return history;
  }

  long heapBytes() {
    return Math.max(announcedBytes, image.size());
  }

  /** Returns how much the step would add to the heap that the board counts for. */
  long growthBy(BackupRequest.Import step, AppRegistry apps) {
    long after = 0;
    if (step instanceof BackupRequest.Load load) {
      if (load.offset() == image.size()) {
        after = Math.max(load.heapBytes(), (long) image.size() + load.piece().length);
      }
    } else if (step instanceof BackupRequest.Open && announcedBytes == 0) {
      BoardStateMachine trial =
          build(Formats.FIRST_VERSIONED, apps, BoardContent.Observer.NONE, unused -> {});
      after = trial == null ? 0 : BoardAccount.bytesOf(trial.content().state(), trial.dedupTable());
    }
    return Math.max(0, after - heapBytes());
  }

  Answer load(BackupRequest.Load load) {
    if (load.offset() == image.size()) {
      if (load.piece().length > MAX_BYTES - image.size()) {
        return new Answer.Invalid(
            Answer.Invalid.Reason.TOO_LARGE, "board " + board + " is too large to be restored");
      }
      image.append(load.piece());
      announcedBytes = Math.max(announcedBytes, load.heapBytes());
    }
    return new Answer.Reached(image.size());
  }

  /**
   * Creates the board, or returns null if the image is invalid. The image is discarded either way.
   *
   * @param format that of the message that opens the board
   */
  @Nullable BoardStateMachine open(
      int format, AppRegistry apps, BoardContent.Observer observer, Consumer<PreparedEdit> onTurn) {
    BoardStateMachine machine = build(format, apps, observer, onTurn);
    image = new UploadedImage();
    announcedBytes = 0;
    return machine;
  }

  private @Nullable BoardStateMachine build(
      int format, AppRegistry apps, BoardContent.Observer observer, Consumer<PreparedEdit> onTurn) {
    App named = apps.named(app);
    try {
      RestoreImage whole = RestoreImage.fromBytes(image.open().readAll());
      State state = named.restore(whole.state());
      if (whole.seq() < 0 || !ReplayRules.hasHashOfAnyFormat(state, whole.hash())) {
        return null;
      }
      var content = new BoardContent(board, named, state, whole.seq(), observer);
      var machine = new BoardStateMachine(content, DedupTable.after(whole.judged()), onTurn);
      if (format >= Formats.ERA_IDS) {
        // A restore that was run again has sent the image's end with a later seq than its start.
        machine.beginIn(whole.era().begunBy(whole.seq() + 1));
      }
      if (format >= Formats.BACKUP_PROVENANCE) {
        machine.tally().carryOver(whole.tally());
      }
      if (format >= Formats.BOARD_MARKS) {
        machine.setMarks(whole.marks());
      }
      return machine;
    } catch (RuntimeException unfit) {
      // The message is in every replica's log, so an exception here would crash them all.
      return null;
    }
  }

  /** Returns the last section of a snapshot. */
  ByteSource openSnapshot() {
    var head = new Encoder().string(board).string(app).fixed64(origin).number(image.size());
    var tail = new Encoder();
    if (history.size() > 0) {
      history.write(tail.number(announcedBytes));
    } else if (announcedBytes > 0) {
      tail.number(announcedBytes);
    }
    return ByteSource.of(head).followedBy(image.open()).followedBy(ByteSource.of(tail));
  }

  /** Reads the last section of a snapshot, which is empty for most boards. */
  static @Nullable RestoreUpload read(Decoder in) {
    if (in.remaining() == 0) {
      return null;
    }
    var upload = new RestoreUpload(in.string(), in.string(), in.fixed64());
    upload.image.append(in.bytes());
    upload.announcedBytes = in.remaining() > 0 ? in.int31() : 0;
    if (in.remaining() > 0) {
      upload.history.read(in);
    }
    return upload;
  }

  /** Reads the rest of the snapshot of a board that is not created. */
  static @Nullable RestoreUpload readUncreated(Decoder in, long format) {
    EditHistory.skip(in, format, new SeqJumps());
    return read(in);
  }
}
