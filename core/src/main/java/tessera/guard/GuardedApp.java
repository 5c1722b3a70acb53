package tessera.guard;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.State;
import tessera.base.Decoder;
import tessera.base.Formats;

/**
 * Wraps one version of a user's app. The version is part of the app's name, and a board records
 * that name when it is created. A replica therefore never runs a board with different code from its
 * peers.
 */
public final class GuardedApp implements App {
  /** Ends the version of an app that finds its jar's resources by their URLs too. */
  public static final String WITH_RESOURCES = "r";

  private static final char VERSION_MARK = '@';

  private final App app;
  private final String name;
  private final boolean mayHaveUndeclaredVersions;

  /** Wraps an app whose allocations are not counted, as in a simulation. */
  public GuardedApp(App app, String version) {
    this(app, version, () -> 0, () -> {}, false);
  }

  /**
   * Wraps an app.
   *
   * @param allocatedBytes tells how many bytes the calling thread has allocated so far
   * @param threadCheck runs before each call of the app's code, and throws to prevent it
   */
  public GuardedApp(
      App app,
      String version,
      LongSupplier allocatedBytes,
      Runnable threadCheck,
      boolean mayHaveUndeclaredVersions) {
    this.mayHaveUndeclaredVersions = mayHaveUndeclaredVersions;
    this.app = new CopyingApp(app, allocatedBytes, threadCheck);
    this.name = app.name() + VERSION_MARK + version;
  }

  /** Whether a state that is no {@link tessera.app.VersionedState} may keep {@code seq}. */
  public boolean mayHaveUndeclaredVersions() {
    return mayHaveUndeclaredVersions;
  }

  /** Returns the name that the app gives itself, which nothing has checked yet. */
  public String ownName() {
    return app.name();
  }

  /** Returns the name that clients use for an app, whether or not it is built in. */
  public static String withoutVersion(String name) {
    int mark = name.indexOf(VERSION_MARK);
    return mark < 0 ? name : name.substring(0, mark);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public State create(byte[] initJson) {
    ReplayLog replayLog = onInput(() -> ReplayLog.of(app.create(initJson)));
    try {
      return GuardedState.withoutHolds(app, replayLog);
    } catch (Throwable thrown) {
      throw new AppFailure(thrown);
    }
  }

  /** Restores a state from a {@link GuardedState#snapshot}. It never fails. */
  @Override
  public State restore(byte[] snapshot) {
    return GuardedState.restore(app, ReplayLog.read(snapshot));
  }

  /** Works like {@link #restore(byte[])}, for a snapshot that is too large to be copied first. */
  public State restore(Decoder snapshot) {
    return GuardedState.restore(app, ReplayLog.read(snapshot));
  }

  /** Returns whether the output of {@link GuardedState#toBackup} is a log, and not JSON. */
  public static boolean isReplayLog(byte[] saved) {
    return ReplayLog.isInBackup(saved);
  }

  /** Returns whether it is a log that no build before {@link Formats#EXACT_REPLAY} can read. */
  public static boolean isExactReplayLog(byte[] saved) {
    return ReplayLog.isExactInBackup(saved);
  }

  /** Restores a state from the output of {@link GuardedState#toBackup} or {@link State#toJson}. */
  public State fromBackup(byte[] saved) {
    ReplayLog replayLog = onInput(() -> ReplayLog.fromBackup(saved, app));
    return onInput(() -> GuardedState.withoutHolds(app, replayLog));
  }

  @Override
  public void validate(byte[] opsJson) {
    onInput(
        () -> {
          app.validate(opsJson);
          return opsJson;
        });
  }

  @Override
  public long latestVersionNamedIn(byte[] opsJson) {
    return onInput(() -> app.latestVersionNamedIn(opsJson));
  }

  private static <T> T onInput(Supplier<T> call) {
    try {
      return call.get();
    } catch (BadInputException badInput) {
      throw badInput;
    } catch (Throwable thrown) {
      throw new AppFailure(thrown);
    }
  }
}
