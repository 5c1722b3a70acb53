package tessera.backup;

import java.util.function.IntFunction;
import tessera.base.Formats;
import tessera.guard.GuardedApp;

/**
 * Chooses the version in a backup's header. It is that of the oldest disk format whose builds can
 * read the records, and not the writer's own. The command of a new release can then back up an old
 * cluster, and the old release can restore that backup.
 */
public final class ArchiveFormat {
  /** The manifest lists retired names, and a {@code json} array has its present hash. */
  private static final int PLAIN = 9;

  /** The state of a user's app may be a replay log. No earlier server hands one over. */
  private static final int WITH_REPLAY_LOGS = 10;

  /** An earlier release would take a backup that lacks boards for a whole one. */
  private static final int INCOMPLETE = 12;

  private ArchiveFormat() {}

  public static int of(BackupManifest manifest, IntFunction<byte[]> records) {
    return manifest.boards().stream()
        .map(board -> ArchiveRecords.copyIn(records.apply(board.records().get(0))))
        .mapToInt(copy -> ofState(copy.stateJson()))
        .reduce(ofManifest(manifest), Math::max);
  }

  /** An earlier release would drop the labels, deletions and bases of a traced board. */
  static int ofManifest(BackupManifest manifest) {
    if (!manifest.origin().boards().isEmpty()) {
      return Formats.BOARD_MARKS;
    }
    return manifest.missing().isEmpty() ? PLAIN : INCOMPLETE;
  }

  private static int ofState(byte[] saved) {
    if (GuardedApp.isExactReplayLog(saved)) {
      return Formats.EXACT_REPLAY;
    }
    return GuardedApp.isReplayLog(saved) ? WITH_REPLAY_LOGS : PLAIN;
  }
}
