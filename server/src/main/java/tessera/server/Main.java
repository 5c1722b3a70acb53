package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import tessera.base.Address;
import tessera.server.cli.AuditCommand;
import tessera.server.cli.BackupCommand;
import tessera.server.cli.BackupExportCommand;
import tessera.server.cli.BoardCommands;
import tessera.server.cli.ChangesCommand;
import tessera.server.cli.InitCommand;
import tessera.server.cli.Logging;
import tessera.server.cli.OptionDefaults;
import tessera.server.cli.PolicyCommand;
import tessera.server.cli.ReleaseInfo;
import tessera.server.cli.RestoreCommand;
import tessera.server.cli.SalvageCommand;
import tessera.server.cli.SearchCommand;
import tessera.server.cli.SecretsCommand;
import tessera.server.cli.ServerCommand;
import tessera.server.cli.ServerCommands;
import tessera.server.cli.SlowCommand;
import tessera.server.cli.StatusCommand;
import tessera.server.cli.Terminal;
import tessera.server.cli.TokenCommand;
import tessera.server.cli.UpgradeCommands;
import tessera.server.cli.VerifyCommand;
import tessera.server.cli.dev.DevCommand;
import tessera.server.runtime.StartupException;

/**
 * The entry point of {@code ./tessera}. An operator's mistake is reported in one line, never as a
 * stack trace.
 */
@Command(
    name = "tessera",
    description = "Keeps copies of shared boards identical across machines.",
    versionProvider = ReleaseInfo.class,
    footer = {
      "  build     Builds the server and the planners' page, which needs npm.",
      "  prepare   Trains this Java on a small cluster, so that servers run faster.",
      "  release   Makes an archive of both that needs only Java.",
      "Tools, each with its own --help:",
      "  bench     Measures a cluster under load.",
      "  fuzz      Fuzzes every decoder.",
      "  simulate  Runs the protocol under simulated faults.",
      "  torture   Checks the promises on real processes under faults."
    })
public final class Main {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:([\\w.-]+)|\\[([0-9A-Fa-f:.]+)]):([1-9][0-9]{0,4})");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Shows the release and formats.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    // Commands print JSON, which must not depend on a locale that cron or a container leaves unset.
    System.setOut(new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8));
    if (!runsServers(args)) {
      Terminal.guard();
      Logging.useStandardError();
    }
    var commands =
        commandsFor(args)
            .setExpandAtFiles(false)
            .registerConverter(Address.class, Main::parseAddress)
            .setParameterExceptionHandler(
                (mistake, unused) -> {
                  String command = mistake.getCommandLine().getCommandSpec().qualifiedName();
                  Logging.printError(mistake.getMessage() + " (see `" + command + " --help`)");
                  return CommandLine.ExitCode.USAGE;
                })
            .setExecutionExceptionHandler(
                (failure, command, parsed) -> {
                  if (!(failure instanceof StartupException)) {
                    throw failure;
                  }
                  Logging.printError(String.valueOf(failure.getMessage()));
                  return CommandLine.ExitCode.SOFTWARE;
                });
    try {
      int status = commands.execute(completed(args, commands));
      if (status == CommandLine.ExitCode.OK && System.out.checkError()) {
        Logging.printError("the output could not be written");
        status = CommandLine.ExitCode.SOFTWARE;
      }
      System.exit(status);
    } catch (StartupException mistake) {
      Logging.printError(String.valueOf(mistake.getMessage()));
      System.exit(CommandLine.ExitCode.USAGE);
    }
  }

  private static boolean runsServers(String[] args) {
    return args.length > 0
        && (args[0].equals("dev") || (args[0].equals("server") && !ServerCommands.isMeantBy(args)));
  }

  /** A server leaves out the other commands, since picocli takes long to inspect them. */
  private static CommandLine commandsFor(String[] args) {
    var commands = new CommandLine(new Main());
    Object server = ServerCommands.isMeantBy(args) ? new ServerCommands() : new ServerCommand();
    if (args.length > 0 && args[0].equals("server")) {
      return commands.addSubcommand(server);
    }
    return commands
        .addSubcommand(new DevCommand())
        .addSubcommand(server)
        .addSubcommand(new InitCommand())
        .addSubcommand(new TokenCommand())
        .addSubcommand(new SecretsCommand())
        .addSubcommand(new PolicyCommand())
        .addSubcommand(new StatusCommand())
        .addSubcommand(new SlowCommand())
        .addSubcommand(new BoardCommands())
        .addSubcommand(new SearchCommand())
        .addSubcommand(new ChangesCommand())
        .addSubcommand(new UpgradeCommands())
        .addSubcommand(new AuditCommand())
        .addSubcommand(
            BackupExportCommand.isMeantBy(args) ? new BackupExportCommand() : new BackupCommand())
        .addSubcommand(new RestoreCommand())
        .addSubcommand(new VerifyCommand())
        .addSubcommand(new SalvageCommand());
  }

  private static String[] completed(String[] args, CommandLine commands) {
    if (args.length == 0) {
      return new String[] {"--help"};
    }
    // The JVM decodes arguments by the locale, and replaces the bytes that mean nothing in it.
    if (Arrays.stream(args).anyMatch(word -> word.contains("\uFFFD"))) {
      throw new StartupException(
          "an argument has characters that this locale lacks; set LC_ALL=C.UTF-8, and try again");
    }
    var words = new ArrayList<>(List.of(args));
    CommandLine command = commands.getSubcommands().get(args[0]);
    if (command != null && command.getCommand() instanceof ServerCommand) {
      words.addAll(
          1,
          new OptionDefaults(command.getCommandSpec(), List.of(args), System.getenv()).asFlags());
    }
    return words.toArray(String[]::new);
  }

  private static Address parseAddress(String text) {
    Matcher parts = ADDRESS.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
      throw new TypeConversionException("'" + text + "' is not HOST:PORT, such as 127.0.0.1:7400");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    // Each IP address is normalised, so that the core can compare addresses as text.
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return new Address(
        literal == null ? host : NetUtil.toAddressString(literal),
        Integer.parseInt(parts.group(3)));
  }
}
