package tessera.server.cli;

import java.io.Console;
import tessera.server.runtime.StartupException;

/** Asks a person to confirm a destructive command. A script has no terminal, and is not asked. */
final class Confirmation {
  private Confirmation() {}

  /** Throws if there is a terminal, and the person at it does not type {@code name}. */
  static void onTerminal(String warning, String name) {
    Console terminal = Terminal.console();
    if (terminal != null) {
      String typed = terminal.readLine("%s%nType %s to go on: ", warning, name);
      if (typed == null || !typed.strip().equals(name)) {
        throw new StartupException("nothing was done");
      }
    }
  }
}
