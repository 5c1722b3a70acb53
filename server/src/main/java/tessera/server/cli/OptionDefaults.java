package tessera.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import tessera.server.runtime.StartupException;

/**
 * Lets any option of a command come from the environment or a file. {@code --secret-file} is {@code
 * TESSERA_SECRET_FILE} in the environment and {@code secret-file = …} in the file. A flag overrides
 * the environment, which overrides the file. All are converted to flags, so that they are validated
 * in the same way.
 */
public final class OptionDefaults {
  static final String FILE_OPTION = "--config";

  private final CommandSpec command;
  private final List<String> flags;
  private final Map<String, String> environment;

  public OptionDefaults(CommandSpec command, List<String> flags, Map<String, String> environment) {
    this.command = command;
    this.flags = flags;
    this.environment = environment;
  }

  /** Returns the flags equivalent to the settings in the environment and the file. */
  public List<String> asFlags() {
    Map<String, String> file =
        flagged(FILE_OPTION).or(() -> variable(FILE_OPTION)).map(this::read).orElse(Map.of());
    var added = new ArrayList<String>();
    for (OptionSpec option : command.options()) {
      String name = option.longestName();
      if (isSetting(option) && flagged(name).isEmpty()) {
        String value = variable(name).orElse(file.getOrDefault(name, ""));
        for (String each : option.isMultiValue() ? value.split(",", -1) : new String[] {value}) {
          if (!each.isBlank()) {
            added.add(name + "=" + each.strip());
          }
        }
      }
    }
    return added;
  }

  private static boolean isSetting(@Nullable OptionSpec option) {
    return option != null
        && !option.usageHelp()
        && !option.hidden()
        && !option.longestName().equals(FILE_OPTION);
  }

  private Optional<String> flagged(String name) {
    for (int i = 0; i < flags.size(); i++) {
      if (flags.get(i).startsWith(name + "=")) {
        return Optional.of(flags.get(i).substring(name.length() + 1));
      } else if (flags.get(i).equals(name)) {
        return Optional.of(i + 1 < flags.size() ? flags.get(i + 1) : "");
      }
    }
    return Optional.empty();
  }

  private Optional<String> variable(String name) {
    String variable = "TESSERA_" + name.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    return Optional.ofNullable(environment.get(variable)).filter(value -> !value.isBlank());
  }

  private Map<String, String> read(String file) {
    List<String> lines;
    try {
      lines = TextFile.read(Path.of(file)).lines().toList();
    } catch (IOException e) {
      throw new StartupException("cannot read the settings file '" + file + "': " + e);
    }
    var values = new HashMap<String, String>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      // An error names only the line number, since this might be the secret file by mistake.
      String place = "line " + (i + 1) + " of " + file;
      if (line.contains(TextFile.UNREADABLE) || line.contains("\0")) {
        throw new StartupException(place + " is not in UTF-8; save the file with that encoding");
      }
      String[] sides = line.split("=", 2);
      String name = "--" + sides[0].strip();
      if (sides.length < 2 || !isSetting(command.optionsMap().get(name))) {
        throw new StartupException(
            place + " is not `OPTION = VALUE` with an option that `tessera server --help` lists");
      }
      if (sides[1].strip().matches("[\"'#].*|.*\\s#.*")) {
        throw new StartupException(
            place + " has quotes or a comment; give the bare value, and a comment its own line");
      }
      if (values.put(name, sides[1]) != null) {
        throw new StartupException(place + " sets " + name + " again; a list takes commas");
      }
    }
    return values;
  }
}
