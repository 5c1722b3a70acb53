package tessera.server.gateway.timing;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;

/**
 * One of a server's slowest edits.
 *
 * @param timeMillis when it was answered, in Unix time
 * @param awaited the server for which it waited longest, if that was another
 * @param stageMicros its time in each {@link Stage}
 */
record SlowEdit(
    long timeMillis,
    String board,
    boolean isConfirmed,
    @Nullable ServerId awaited,
    long micros,
    List<Long> stageMicros) {
  static final Comparator<SlowEdit> QUICKEST_FIRST = Comparator.comparingLong(SlowEdit::micros);

  Stage longestStage() {
    return Stage.ALL.stream()
        .max(Comparator.comparing(stage -> stageMicros.get(stage.ordinal())))
        .orElseThrow();
  }
}
