package tessera.guard;

import java.util.function.Supplier;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.State;

/**
 * One version of a user's app. The version is part of its name, and a board records that name when
 * it is made. So no replica can ever run a board with other code than its peers do.
 */
public final class GuardedApp implements App {
  private static final char VERSION_MARK = '@';

  private final App app;
  private final String name;

  public GuardedApp(App app, String version) {
    this.app = app;
    this.name = app.name() + VERSION_MARK + version;
  }

  /** The name that clients know an app by, whether it is built in or not. */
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
      return new GuardedState(app, replayLog, replayLog.make(app));
    } catch (Throwable thrown) {
      throw new AppFailure(thrown);
    }
  }

  /** Takes a {@link GuardedState#snapshot}, and never fails. */
  @Override
  public State restore(byte[] snapshot) {
    return GuardedState.restore(app, ReplayLog.read(snapshot));
  }

  /** Takes a {@link State#toJson}, as a backup keeps it. */
  public State restoreJson(byte[] stateJson) {
    State state = onInput(() -> app.restore(stateJson));
    return new GuardedState(app, onInput(() -> ReplayLog.of(state)), state);
  }

  @Override
  public void validate(byte[] opsJson) {
    onInput(
        () -> {
          app.validate(opsJson);
          return opsJson;
        });
  }

  private static <T> T onInput(Supplier<T> call) {
    try {
      return call.get();
    } catch (BadInputException advice) {
      throw advice;
    } catch (Throwable thrown) {
      throw new AppFailure(thrown);
    }
  }
}
