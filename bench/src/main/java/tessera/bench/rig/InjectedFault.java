package tessera.bench.rig;

import java.io.IOException;
import java.util.List;

/**
 * A change to the machine that lasts until it is closed, or until this process ends in any way.
 *
 * <p>A child shell makes the change, waits for the end of its input, and then reverts it. Otherwise
 * a frozen file system or a firewall rule would outlive a run that was killed.
 */
public final class InjectedFault implements AutoCloseable {
  private final Process shell;

  private InjectedFault(Process shell) {
    this.shell = shell;
  }

  /** Both commands see {@code arguments} as $1, $2 and so on. */
  static InjectedFault inject(String change, String undo, String... arguments) throws IOException {
    String script =
        "trap '' INT TERM HUP PIPE; { %s; } >&2 && echo && read; { %s; } >&2"
            .formatted(change, undo);
    var command = new ProcessBuilder("bash", "-c", script, "bash");
    command.command().addAll(List.of(arguments));
    Process shell = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    if (shell.getInputStream().read() < 0) {
      throw new IOException("`" + change + "` failed; most faults need Linux and root");
    }
    return new InjectedFault(shell);
  }

  @Override
  public void close() throws IOException {
    shell.getOutputStream().close();
    shell.onExit().join();
  }
}
