package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a spreadsheet makes of a text that it takes for a number, a date, a time or a boolean. */
final class SpreadsheetValues {
  private static final int MAX_CHARS = 400;

  /**
   * The months in the commonest languages of spreadsheets, and the letters of times and numbers.
   */
  private static final Pattern WORDS =
      Pattern.compile(
          "(?iu)(?<!\\p{L})(jan(uary?|uari|vier|v|eiro)?|feb(ruary?|ruari|rero|braio)?|f[ée]v(rier|r|ereiro)?"
              + "|mar(ch|s|zo|ço)?|märz?|mrz|mrt|maart|apr(ile?)?|avr(il)?|abr(il)?|ma[iyj]o?|mei|mag(gio)?"
              + "|jun([ei]|io|ho)?|jul([yi]|io|ho)?|juin|juil(let)?|giu(gno)?|lug(lio)?|aug(ust(us)?)?"
              + "|août|ago(sto)?|sep(t(i?emb(er|re))?)?|set(t?embr[eo])?|o[ck]t(ober|obre|ubre)?"
              + "|ott(obre)?|out(ubro)?|nov(i?emb(er|re|ro))?|d[eéi][cz](i?emb(er|re|ro))?"
              + "|ene(ro)?|gen(naio)?|(mon|tues|wednes|thurs|fri|satur|sun)day|mon|tue|wed|thu|fri"
              + "|sat|sun|[ap]m|(?<=[\\d.])[et](?=[-+]?\\d)|(?<=\\d)z)(?!\\p{L})");

  private static final Pattern SYMBOLS = Pattern.compile("[-+\\d.,:/%()'\\p{Sc}\\p{Zs}]+");
  private static final Pattern BOOLEAN =
      Pattern.compile(
          "(?i)true|false|wahr|falsch|vrai|faux|waar|onwaar|verdadero|verdadeiro|vero|falso");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** Three decimals would pass for thousands, and more than eleven digits are shortened. */
  private static final Pattern RESTORABLE = Pattern.compile("\\d{1,11}|\\d{1,8}\\.\\d{1,2}");

  private static final Pattern WITH_POINT = numberWith(",", "\\.");
  private static final Pattern WITH_COMMA = numberWith(".", ",");
  private static final Pattern THOUSANDS = Pattern.compile("^([1-9]\\d{0,2})[.,](\\d{3})$");
  private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d{1,20})?E\\+\\d{2,3}");

  private static final Pattern TIME =
      Pattern.compile("(?i)(.*?)[t ]?(\\d{1,2}):(\\d\\d)(?::(\\d\\d))?(?:\\h?([ap])m)?");

  private static final Pattern UNSEEN = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");
  private static final Charset WINDOWS = Charset.forName("windows-1252");

  private SpreadsheetValues() {}

  private static Pattern numberWith(String grouping, String point) {
    return Pattern.compile(
        "([-+]?)([1-9]\\d{0,2}(?:[%s\\h]\\d{3})+|\\d*)(?:%s(\\d*))?((?:[eE][-+]?\\d{1,3})?)(%%?)"
            .formatted(grouping, point));
  }

  static boolean looksLikeOne(String text) {
    return text.length() <= MAX_CHARS
        && (BOOLEAN.matcher(text).matches()
            || (DIGITS.matcher(text).find()
                && SYMBOLS.matcher(WORDS.matcher(text).replaceAll("")).matches()));
  }

  /** Returns whether it is a number that an import knows again however it has been rewritten. */
  static boolean isRestorable(String text) {
    return RESTORABLE.matcher(text).matches();
  }

  static boolean isRounded(String cell) {
    return ROUNDED.matcher(cell).matches();
  }

  /** Returns the forms by which two spellings of a text are known for the same. */
  static Set<String> readingsOf(String text) {
    String plain = plain(text);
    var readings = new HashSet<>(List.of("text " + plain));
    if (BOOLEAN.matcher(plain).matches()) {
      readings.add("boolean " + plain.toLowerCase(Locale.ROOT));
    } else if (looksLikeOne(plain)) {
      addNumber(WITH_POINT.matcher(plain), readings);
      addNumber(WITH_COMMA.matcher(plain), readings);
      addTime(TIME.matcher(plain), readings);
    }
    return readings;
  }

  private static void addNumber(Matcher number, Set<String> readings) {
    if (number.matches()) {
      String whole = number.group(2).replaceAll("\\D", "");
      String fraction = number.group(3) == null ? "" : number.group(3);
      var value = new BigDecimal(number.group(1) + "0" + whole + "." + fraction + number.group(4));
      readings.add("number " + value.stripTrailingZeros() + number.group(5));
    }
  }

  private static void addTime(Matcher time, Set<String> readings) {
    if (time.matches()) {
      int hour = Integer.parseInt(time.group(2));
      if (time.group(5) != null) {
        hour = hour % 12 + (time.group(5).equalsIgnoreCase("p") ? 12 : 0);
      }
      String second = time.group(4) == null ? "00" : time.group(4);
      readings.add("time " + time.group(1) + " " + hour + ":" + time.group(3) + ":" + second);
    }
  }

  /** Returns whether the cell is the old text, as a spreadsheet or an editor may have saved it. */
  static boolean isSame(String old, String cell) {
    // A spreadsheet does not give 20 three decimals by itself, so 20,000 is a change.
    String meant = THOUSANDS.matcher(cell).replaceFirst("$1$2");
    return old.equals(cell)
        || !Collections.disjoint(readingsOf(old), readingsOf(meant))
        || cell.equals(new String(old.getBytes(UTF_8), WINDOWS));
  }

  /** Returns whether the cell may be the date that was made of the old text, as 03/04/27 of 3/4. */
  static boolean mayBeDateOf(String old, String cell) {
    if (!looksLikeOne(old) || !looksLikeOne(cell) || cell.contains(":")) {
      return false;
    }
    List<String> was = numbersIn(old);
    List<String> is = numbersIn(cell);
    boolean hasGainedMonth = WORDS.matcher(cell).find() && !WORDS.matcher(old).find();
    return was.size() == 2
        && (hasGainedMonth
            ? !Collections.disjoint(was, is)
            : (is.size() == 3 && is.containsAll(was)));
  }

  private static List<String> numbersIn(String text) {
    return DIGITS.matcher(text).results().map(it -> it.group().replaceFirst("^0+", "")).toList();
  }

  /** Evens out what differs between programs, and cannot be seen. */
  static String plain(String text) {
    String lines = text.replace("\r\n", "\n").replace('\r', '\n').replace('\u00a0', ' ');
    return CsvCells.stripped(
        UNSEEN.matcher(Normalizer.normalize(lines, Normalizer.Form.NFC)).replaceAll(""));
  }
}
