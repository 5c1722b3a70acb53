package tessera.server.process.stuck;

import java.util.concurrent.Semaphore;
import tessera.app.App;
import tessera.app.State;

/** Never finishes loading, and so holds a server between listening and recovering its log. */
public final class StuckApp implements App {
  public StuckApp() {
    new Semaphore(0).acquireUninterruptibly();
  }

  @Override
  public String name() {
    return "stuck";
  }

  @Override
  public State create(byte[] initJson) {
    throw new UnsupportedOperationException();
  }

  @Override
  public State restore(byte[] stateJson) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void validate(byte[] opsJson) {}
}
