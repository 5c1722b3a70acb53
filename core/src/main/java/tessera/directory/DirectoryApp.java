package tessera.directory;

import tessera.app.App;
import tessera.app.State;
import tessera.group.api.GroupId;

/**
 * Adapts the directory to the {@link App} interface, so that it is replicated like any other board.
 */
public final class DirectoryApp implements App {
  public static final GroupId GROUP = new GroupId(0);

  /** The name of the app and of its one board. No client's board may start with a dot. */
  public static final String NAME = ".directory";

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public State create(byte[] initJson) {
    return new Directory();
  }

  @Override
  public State restore(byte[] stateJson) {
    return Directory.fromJson(stateJson);
  }

  @Override
  public void validate(byte[] opsJson) {
    DirectoryChange.fromJson(opsJson);
  }
}
