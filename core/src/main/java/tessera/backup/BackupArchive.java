package tessera.backup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.KeptCopyName;
import tessera.api.RecoveredName;
import tessera.api.RestoreImage;
import tessera.api.StateDigest;
import tessera.app.App;
import tessera.app.Hold;
import tessera.app.ReusedNames;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.board.RestoreUpload;
import tessera.board.machine.WatermarkBudget;
import tessera.guard.AppFailure;
import tessera.guard.GuardedApp;
import tessera.guard.GuardedState;
import tessera.migration.ReplayRules;

/** A completed backup, from which each board can be rebuilt as it was at the cut. */
public record BackupArchive(BackupManifest manifest, IntFunction<byte[]> records, List<App> apps) {
  private static final long NEVER = -1;

  public boolean hasAppOf(BackupManifest.Entry board) {
    return appOf(board).isPresent();
  }

  /**
   * Returns this archive as if those boards, and the missing ones, had been deleted just before the
   * cut. Their names are retired, since a new board would use their numbers again.
   *
   * @throws BackupException if it has no such board
   */
  public BackupArchive without(Set<String> asked) {
    List<String> names = asked.stream().map(this::savedNameOf).toList();
    var absent = new TreeSet<>(names);
    absent.removeAll(manifest.missing().keySet());
    var kept = new ArrayList<BackupManifest.Entry>();
    for (BackupManifest.Entry board : manifest.boards()) {
      if (!absent.remove(board.spec().name())) {
        kept.add(board);
      }
    }
    if (!absent.isEmpty()) {
      throw new BackupException("the backup has no board " + absent.first());
    }
    List<String> retired =
        Stream.of(manifest.retired(), names, manifest.missing().keySet())
            .flatMap(Collection::stream)
            .filter(name -> !KeptCopyName.matches(name))
            .distinct()
            .sorted()
            .toList();
    return new BackupArchive(
        new BackupManifest(kept, manifest.cluster(), retired, manifest.retainDays())
            .with(manifest.histories())
            .from(manifest.origin()),
        records,
        apps);
  }

  /** A kept copy is saved under the name that it will have as an ordinary board. */
  private String savedNameOf(String board) {
    return manifest.missing().containsKey(board) ? board : RecoveredName.restored(board);
  }

  public BackupArchive withoutHistory() {
    return new BackupArchive(manifest.with(Map.of()), records, apps);
  }

  /**
   * Rolls the board's copy forward, and checks its hash after every edit.
   *
   * @throws BackupException if it does not come out as it did on the cluster
   */
  public RestoreImage imageOf(BackupManifest.Entry board) {
    App app = appOf(board).orElseThrow(() -> lackingAppOf(board));
    try {
      return rollForward(board, app, NEVER);
    } catch (RuntimeException e) {
      throw new BackupException(
          "board " + board.spec().name() + " cannot be rebuilt from the backup: " + e.getMessage());
    }
  }

  /**
   * Returns the SHA-256 that a read of the restored board gives, unless its app cannot write it.
   */
  public Optional<String> sha256Of(BackupManifest.Entry board) {
    return jsonOf(board).map(StateDigest::of);
  }

  /**
   * Returns a board's state as a read gives it.
   *
   * @throws BackupException if the backup lacks that board, or it cannot be rebuilt
   */
  public byte[] stateOf(String name) {
    BackupManifest.Entry board =
        manifest.boards().stream()
            .filter(it -> it.spec().name().equals(savedNameOf(name)))
            .findAny()
            .orElseThrow(() -> new BackupException("the backup has no board " + name));
    return jsonOf(board)
        .orElseThrow(() -> new BackupException("the app cannot write the state of " + name));
  }

  private Optional<byte[]> jsonOf(BackupManifest.Entry board) {
    byte[] saved = imageOf(board).state();
    try {
      return Optional.of(appOf(board).orElseThrow().restore(saved).toJson());
    } catch (AppFailure failure) {
      return Optional.empty();
    }
  }

  /**
   * Checks that the board is not too large to be restored. Without its app, its copy stands in for
   * its state at the cut.
   *
   * @throws BackupException if it is, or if it cannot be rebuilt
   */
  public void requireRestorable(BackupManifest.Entry board) {
    requireFits(board, hasAppOf(board) ? imageOf(board) : imageOfCopy(board));
  }

  /** Returns the running hash that the board had at the cut. It needs no app. */
  StateHash hashOf(BackupManifest.Entry board) {
    return IntStream.range(1, board.records().size())
        .mapToObj(page -> ArchiveRecords.pageIn(record(board, page)))
        .flatMap(List::stream)
        .filter(edit -> edit.seq() == board.seq())
        .map(ArchiveRecords.Edit::hash)
        .findFirst()
        .orElseGet(() -> ArchiveRecords.copyIn(record(board, 0)).hash());
  }

  /** Rebuilds the board as a server will, and returns the heap that it needs there. */
  int rehearse(BackupManifest.Entry board) {
    RestoreImage image = imageOf(board);
    requireFits(board, image);
    return RestoreUpload.heapBytesOf(image, appOf(board).orElseThrow());
  }

  private static void requireFits(BackupManifest.Entry board, RestoreImage image) {
    // The restore gives the board a longer seq.
    if (image.toBytes().length + Long.BYTES > RestoreUpload.MAX_BYTES) {
      throw new BackupException("board " + board.spec().name() + " is too large to be restored");
    }
  }

  private RestoreImage imageOfCopy(BackupManifest.Entry board) {
    ArchiveRecords.Copy copy = ArchiveRecords.provenCopyIn(record(board, 0));
    return new RestoreImage(copy.seq(), copy.hash(), copy.stateJson(), board.judged());
  }

  /**
   * An edit does not say whether its board recorded {@link ReusedNames} yet. The first whose hash
   * differs without that record is therefore tried again with it, and so are all later ones.
   */
  private RestoreImage rollForward(BackupManifest.Entry board, App app, long recordsAfterSeq) {
    ArchiveRecords.Copy copy = ArchiveRecords.provenCopyIn(record(board, 0));
    State state =
        app instanceof GuardedApp guarded
            ? guarded.fromBackup(copy.stateJson())
            : app.restore(copy.stateJson());
    long seq = copy.seq();
    requireHash(state, copy.hash(), seq);
    for (int page = 1; page < board.records().size() && seq < board.seq(); page++) {
      for (ArchiveRecords.Edit edit : ArchiveRecords.pageIn(record(board, page))) {
        if (edit.seq() == seq + 1 && seq < board.seq()) {
          if (seq == recordsAfterSeq) {
            ((ReusedNames) state).recordReusedNames();
          }
          apply(edit, state);
          if (recordsAfterSeq == NEVER
              && state instanceof ReusedNames
              && !ReplayRules.hasHashOfAnyFormat(state, edit.hash())) {
            return rollForward(board, app, seq);
          }
          requireHash(state, edit.hash(), ++seq);
        }
      }
    }
    if (seq != board.seq()) {
      throw new BackupException("it ends at seq " + seq + ", not at " + board.seq());
    }
    byte[] saved = state instanceof GuardedState guarded ? guarded.snapshot() : state.toJson();
    // An older backup may hold any number of watermarks.
    return new RestoreImage(seq, state.hash(), saved, WatermarkBudget.fit(board.judged()));
  }

  /** Applies an edit. The caller detects any failure by checking the hash. */
  private static void apply(ArchiveRecords.Edit edit, State state) {
    if (state instanceof GuardedState guarded) {
      guarded.applyAgain(edit.opsJson(), edit.seq(), edit.wasHeld());
    } else if (!edit.wasHeld()) {
      state.apply(edit.opsJson(), edit.seq());
    } else if (state.hold(edit.opsJson()) instanceof Hold hold) {
      hold.apply(edit.seq());
    }
  }

  private static void requireHash(State state, StateHash hash, long seq) {
    if (!ReplayRules.hasHashOfAnyFormat(state, hash)) {
      throw new BackupException("its hash at seq " + seq + " is " + state.hash() + ", not " + hash);
    }
  }

  private byte[] record(BackupManifest.Entry board, int index) {
    return records.apply(board.records().get(index));
  }

  private Optional<App> appOf(BackupManifest.Entry board) {
    return apps.stream().filter(app -> app.name().equals(board.spec().app())).findFirst();
  }

  private static BackupException lackingAppOf(BackupManifest.Entry board) {
    return new BackupException(
        "board "
            + board.spec().name()
            + " needs the app "
            + board.spec().app()
            + "; name the jar of that version with --app");
  }
}
