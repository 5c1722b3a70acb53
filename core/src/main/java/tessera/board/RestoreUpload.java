package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.RestoreImage;
import tessera.app.App;
import tessera.app.State;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.machine.PreparedEdit;

/**
 * A restored board's {@link RestoreImage}, which is too large for one message, while it arrives;
 * and afterwards the memory of which restore it came from. Until it is opened the board is not
 * created, and so refuses all else.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
public final class RestoreUpload {
  /** Several times the largest state of a built-in app. */
  public static final int MAX_BYTES = 64 << 20;

  /** No client's {@code init} starts so, since that is JSON. */
  private static final String INIT_PREFIX = "restore:";

  private final String board;
  private final String app;
  private final long origin;
  private ByteArrayOutputStream image = new ByteArrayOutputStream(0);

  private RestoreUpload(String board, String app, long origin) {
    this.board = board;
    this.app = app;
    this.origin = origin;
  }

  /** The {@code init} of a board that is to await this restore. */
  public static String initFor(long origin) {
    return INIT_PREFIX + origin;
  }

  /** Null for an ordinary board. */
  static @Nullable RestoreUpload awaitedBy(BoardMessage.Create create) {
    String init = new String(create.initJson(), UTF_8);
    return init.startsWith(INIT_PREFIX)
        ? new RestoreUpload(
            create.name(), create.app(), Long.parseLong(init.substring(INIT_PREFIX.length())))
        : null;
  }

  /** The answer to a request that can change nothing, now or later; else null. */
  static @Nullable Answer settled(
      @Nullable RestoreUpload upload, boolean isOpen, BackupRequest.Import request) {
    if (upload == null || upload.origin != request.origin()) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.CONFLICT,
          "board " + request.board() + " exists, and does not come from this restore");
    }
    return isOpen ? new Answer.Created(false) : null;
  }

  Answer load(BackupRequest.Load load) {
    if (load.offset() == image.size()) {
      if (load.piece().length > MAX_BYTES - image.size()) {
        return new Answer.Invalid(
            Answer.Invalid.Reason.TOO_LARGE, "board " + board + " is too large to be restored");
      }
      image.writeBytes(load.piece());
    }
    return new Answer.Reached(image.size());
  }

  /** Makes the board, or gives null. Either way the image is used up. */
  @Nullable BoardStateMachine open(
      AppRegistry apps, BoardContent.Observer observer, Consumer<PreparedEdit> onTurn) {
    App named = apps.named(app);
    byte[] bytes = image.toByteArray();
    image = new ByteArrayOutputStream(0);
    try {
      RestoreImage whole = RestoreImage.fromBytes(bytes);
      State state = named.restore(whole.state());
      if (whole.seq() < 0 || !state.hash().equals(whole.hash())) {
        return null;
      }
      var content = new BoardContent(board, named, state, whole.seq(), observer);
      return new BoardStateMachine(content, DedupTable.after(whole.judged()), onTurn);
    } catch (RuntimeException unfit) {
      // The message is in every replica's log, and must not stop them all.
      return null;
    }
  }

  void write(Encoder out) {
    out.string(board).string(app).fixed64(origin).bytes(image.toByteArray());
  }

  static RestoreUpload read(Decoder in) {
    var upload = new RestoreUpload(in.string(), in.string(), in.fixed64());
    upload.image.writeBytes(in.bytes());
    return upload;
  }
}
