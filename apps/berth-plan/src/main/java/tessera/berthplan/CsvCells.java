package tessera.berthplan;

import static java.util.stream.Collectors.joining;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import tessera.app.BadInputException;

/** How a call's values are written in the cells of a table, and read from them. */
final class CsvCells {
  /** The columns that every export has, in their order. */
  static final List<String> COLUMNS =
      List.of("id", "vessel", "berth", "cranes", "start", "end", "note");

  /** Marks the column of a custom field that would be taken for one of those. */
  private static final String FIELD_PREFIX = "field:";

  /** A spreadsheet would run this, or else it looks like what {@link #escaped} makes of that. */
  private static final Pattern FORMULA =
      Pattern.compile("'*+(?:[\\t\\r]|[\\s\\h]*+[-=+@\uFF1D\uFF0B\uFF0D\uFF20])");

  private static final Pattern CRANE_SEPARATOR = Pattern.compile("(?<!\\\\);");

  private static final DateTimeFormatter WRITTEN_TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ssxxxxx", Locale.ROOT);

  private static final DateTimeFormatter READ_TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("uuuu-MM-dd['T'][' ']H:mm[:ss]")
          .optionalStart()
          .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
          .optionalEnd()
          .appendPattern("[' '][XXXXX][XX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private CsvCells() {}

  /** A leading apostrophe makes a spreadsheet take the cell as text. */
  static String escaped(String text) {
    return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
  }

  static String unescaped(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell).lookingAt() ? cell.substring(1) : cell;
  }

  /** Takes off the spaces that people and spreadsheets leave, the non-breaking ones too. */
  static String stripped(String cell) {
    return cell.replace('\u00a0', ' ').strip();
  }

  /** Returns which of the {@link #COLUMNS} a heading names, or -1. */
  static int columnOf(String heading) {
    return COLUMNS.indexOf(stripped(heading).toLowerCase(Locale.ROOT));
  }

  static String headingOf(String field) {
    boolean isMistakable =
        columnOf(field) >= 0 || field.startsWith(FIELD_PREFIX) || stripped(field).isEmpty();
    return isMistakable ? FIELD_PREFIX + field : field;
  }

  static String fieldOf(String heading) {
    return heading.startsWith(FIELD_PREFIX) ? heading.substring(FIELD_PREFIX.length()) : heading;
  }

  static String ofCranes(List<Utf8Text> cranes) {
    return cranes.stream().map(name -> name.toString().replace(";", "\\;")).collect(joining(";"));
  }

  static List<String> cranesIn(String cell) {
    return CRANE_SEPARATOR
        .splitAsStream(cell)
        .filter(name -> !stripped(name).isEmpty())
        .map(name -> name.replace("\\;", ";"))
        .toList();
  }

  /** Returns the plan's time zone, unless it has none or this JDK does not know it. */
  static Optional<ZoneId> zoneOf(Parser.Contents plan) {
    try {
      return Optional.of(ZoneId.of(PlanDiff.zoneOf(plan.equipment())));
    } catch (DateTimeException unknown) {
      return Optional.empty();
    }
  }

  static String ofTime(long seconds, Optional<ZoneId> zone) {
    return WRITTEN_TIME.format(Instant.ofEpochSecond(seconds).atZone(zone.orElse(ZoneOffset.UTC)));
  }

  /**
   * Reads a time in Unix seconds. One without an offset is in the plan's zone.
   *
   * @throws BadInputException unless it can mean only one moment. The message follows the value
   */
  static long timeIn(String cell, Optional<ZoneId> zone) {
    TemporalAccessor time;
    try {
      String text = stripped(cell).replace(" UTC", "Z");
      time = READ_TIME.parseBest(text, OffsetDateTime::from, LocalDateTime::from);
    } catch (DateTimeException e) {
      throw new BadInputException(
          "is not a time in ISO 8601; write it like 2030-01-31T14:00:00+01:00");
    }
    if (time.get(ChronoField.NANO_OF_SECOND) != 0) {
      throw new BadInputException("has a fraction of a second; a plan has only whole seconds");
    } else if (time instanceof OffsetDateTime exact) {
      return exact.toEpochSecond();
    } else if (zone.isEmpty()) {
      throw new BadInputException(
          "has no offset, and the plan has no time zone; add an offset such as +01:00");
    }
    List<ZoneOffset> offsets = zone.get().getRules().getValidOffsets((LocalDateTime) time);
    if (offsets.size() != 1) {
      throw new BadInputException(
          "falls in a change of the clocks in " + zone.get() + "; add an offset such as +01:00");
    }
    return ((LocalDateTime) time).toEpochSecond(offsets.get(0));
  }
}
