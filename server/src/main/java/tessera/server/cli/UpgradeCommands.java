package tessera.server.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The subcommands of {@code tessera upgrade}. */
@Command(
    name = "upgrade",
    description = "Completes an upgrade, once every server has the new build.")
public final class UpgradeCommands {
  @Command(
      name = "finalize",
      description = {
        "Activates the new build's format. No server can go back to the old build afterwards.",
        "It is refused while any server has the old build, or does not answer."
      })
  void finalizeUpgrade(@Mixin RemoteOptions remote) throws InterruptedException {
    remote.order("/v1/upgrade/finalize");
  }
}
