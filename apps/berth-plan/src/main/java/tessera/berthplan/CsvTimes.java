package tessera.berthplan;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.app.BadInputException;

/** How a call's times are written in a table, and read from it. */
final class CsvTimes {
  private static final String EXAMPLE = "write it like 2030-01-31T14:00:00+01:00";
  private static final int MAX_CHARS = 80;

  private static final DateTimeFormatter WRITTEN =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ssxxxxx", Locale.ROOT);

  private static final Pattern DATE_AND_TIME = Pattern.compile("(.*?\\d),?[ Tt](\\d{1,2}:.*)");

  /** A date counts only if all of these that can read it agree. */
  private static final List<DateTimeFormatter> DATES =
      Stream.of(
              "uuuu-M-d",
              "uuuu/M/d",
              "uuuu.M.d",
              "d.M.uuuu",
              "d/M/uuuu",
              "M/d/uuuu",
              "d-M-uuuu",
              "M-d-uuuu",
              "d MMM uuuu",
              "d MMMM uuuu",
              "d-MMM-uuuu",
              "MMM d[,] uuuu",
              "MMMM d[,] uuuu")
          .map(date -> strict(builder().appendPattern(date)))
          .toList();

  private static final List<DateTimeFormatter> TIMES =
      List.of(timeWith("H", ""), timeWith("h", "[' ']a"));

  private CsvTimes() {}

  private static DateTimeFormatterBuilder builder() {
    return new DateTimeFormatterBuilder().parseCaseInsensitive();
  }

  private static DateTimeFormatter strict(DateTimeFormatterBuilder builder) {
    return builder.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
  }

  private static DateTimeFormatter timeWith(String hour, String half) {
    return strict(
        builder()
            .appendPattern(hour + ":mm[:ss]")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
            .optionalEnd()
            .appendPattern(half + "[' '][XXXXX][XX][X]"));
  }

  /** Returns the plan's time zone, unless it has none or this JDK does not know it. */
  static Optional<ZoneId> zoneOf(Parser.Contents plan) {
    try {
      return Optional.of(ZoneId.of(PlanDiff.zoneOf(plan.equipment())));
    } catch (DateTimeException unknown) {
      return Optional.empty();
    }
  }

  static String written(long seconds, Optional<ZoneId> zone) {
    return WRITTEN.format(Instant.ofEpochSecond(seconds).atZone(zone.orElse(ZoneOffset.UTC)));
  }

  /** Returns whether the cell has a date and a time, which may yet be wrong ones. */
  static boolean looksLikeOne(String cell) {
    return cell.length() <= MAX_CHARS && DATE_AND_TIME.matcher(cell).matches();
  }

  /**
   * Reads a time in Unix seconds. One without an offset is in the plan's zone.
   *
   * @throws BadInputException unless it can mean only one moment. The message follows the value
   */
  static long secondsIn(String cell, Optional<ZoneId> zone) {
    try {
      return parse(cell, zone);
    } catch (DateTimeException | ArithmeticException e) {
      throw new BadInputException("is not a valid time; " + EXAMPLE);
    }
  }

  private static long parse(String cell, Optional<ZoneId> zone) {
    String text = CsvCells.stripped(cell).replaceAll("\\h+", " ").replace(" UTC", "Z");
    Matcher parts = DATE_AND_TIME.matcher(text);
    if (!looksLikeOne(text) || !parts.matches()) {
      throw new BadInputException("is not a date with a time of day; " + EXAMPLE);
    }
    Set<LocalDate> dates = new HashSet<>();
    readings(DATES, parts.group(1)).forEach(date -> dates.add(LocalDate.from(date)));
    Optional<TemporalAccessor> time = readings(TIMES, parts.group(2)).findFirst();
    if (dates.size() > 1) {
      throw new BadInputException("is not clear, since either number could be the day; " + EXAMPLE);
    } else if (dates.isEmpty() || time.isEmpty()) {
      throw new BadInputException("is not a valid time with a year of four digits; " + EXAMPLE);
    }
    LocalDateTime local = dates.iterator().next().atTime(LocalTime.from(time.get()));
    ZoneOffset offset = time.get().query(TemporalQueries.offset());
    if (local.get(ChronoField.NANO_OF_SECOND) != 0) {
      throw new BadInputException("has a fraction of a second; a plan has only whole seconds");
    }
    return local.toEpochSecond(offset != null ? offset : offsetAt(local, zone));
  }

  private static Stream<TemporalAccessor> readings(List<DateTimeFormatter> formats, String text) {
    return formats.stream()
        .flatMap(
            format -> {
              // Most formats fail, and this way of failing makes no exception.
              var position = new ParsePosition(0);
              if (format.parseUnresolved(text, position) == null
                  || position.getIndex() < text.length()) {
                return Stream.empty();
              }
              try {
                return Stream.of(format.parse(text));
              } catch (DateTimeException noSuchDay) {
                return Stream.empty();
              }
            });
  }

  private static ZoneOffset offsetAt(LocalDateTime time, Optional<ZoneId> zone) {
    if (zone.isEmpty()) {
      throw new BadInputException(
          "has no offset, and the plan has no time zone; add an offset such as +01:00");
    }
    List<ZoneOffset> offsets = zone.get().getRules().getValidOffsets(time);
    if (offsets.size() != 1) {
      throw new BadInputException(
          "falls in a change of the clocks in " + zone.get() + "; add an offset such as +01:00");
    }
    return offsets.get(0);
  }
}
