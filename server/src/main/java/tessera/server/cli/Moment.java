package tessera.server.cli;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.node.ObjectNode;

/** The options that name one of a board's states. */
final class Moment {
  @Option(names = "--seq", paramLabel = "N", description = "The state at that seq.")
  @Nullable Long seq;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "The state at that time: 2030-01-31T14:00+01:00, or Unix milliseconds.")
  @Nullable String asOf;

  static long millisOf(String time) {
    try {
      return time.matches("[0-9]{1,18}")
          ? Long.parseLong(time)
          : OffsetDateTime.parse(time.replace(' ', 'T')).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new StartupException(
          "'"
              + time
              + "' is not a time with an offset, such as 2030-01-31T14:00+01:00 or 2030-01-31T13:00Z");
    }
  }

  boolean isPresent() {
    return seq == null && asOf == null;
  }

  /** Adds it to a side of a diff. */
  ObjectNode of(ObjectNode side) {
    return side.put("seq", seq).put("asOf", asOf == null ? null : (Long) millisOf(asOf));
  }

  /** Returns its parameters of a URL, each with an ampersand after it. */
  String toQuery() {
    return (seq == null ? "" : "seq=" + seq + "&")
        + (asOf == null ? "" : "asOf=" + millisOf(asOf) + "&");
  }
}
