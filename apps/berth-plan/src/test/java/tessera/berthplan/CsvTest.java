package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.app.BadInputException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

final class CsvTest {
  private static final String CLEAN =
      """
      id,vessel,berth,cranes,start,end,note,IMO
      a,Mærsk,B1,C1;C2,2030-01-15T08:00:00+01:00,2030-01-15T20:00:00+01:00,Late,93
      b,Petrel,B2,,2030-01-15T09:00:00+01:00,2030-01-16T00:00:00+01:00,,
      """;

  private static final String STAY = "2030-01-15T08:00Z,2030-01-15T09:00Z,";

  private final BerthPlanApp app = new BerthPlanApp();
  private final byte[] quay = quayIn("Europe/Amsterdam");

  static Stream<String> savedOtherwise() {
    return Stream.of(
        "\uFEFF" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        "sep=;\n" + CLEAN.replace("C1;C2", "\"C1|C2\"").replace(',', ';').replace('|', ';'),
        CLEAN.replace(',', '\t'),
        "Week 3,,\n\n" + CLEAN.replace("\n", ",,\n\n") + ",,,\n",
        CLEAN.replace(",", " , ").replace(";", "; "),
        CLEAN.replace("id,vessel", "ID, Vessel"),
        CLEAN.replaceAll("T(\\d\\d:\\d\\d):00\\+01:00", " $1"),
        CLEAN.replace("+01:00", ".000+0100"),
        CLEAN.replace("T08:00:00+01:00", "T07:00Z"),
        CLEAN.replace("2030-01-15T20:00:00+01:00", "1/15/2030 8:00 PM"),
        CLEAN.replace("2030-01-15T08:00:00+01:00", "2030/01/15 08:00"),
        CLEAN.replace("2030-01-15T08:00:00+01:00", "15.01.2030 08:00"),
        CLEAN.replace("2030-01-15T08:00:00+01:00", "15 Jan 2030 08:00"),
        CLEAN.replace("B1,C1", "b1,c1"),
        CLEAN.lines().sorted().collect(joining("\n")),
        CLEAN.replace(",,\n", "\n").strip());
  }

  @ParameterizedTest
  @MethodSource("savedOtherwise")
  void aFileAsPeopleSaveItGivesTheSamePlan(String csv) {
    assertThat(app.toCsv(app.withCsv(quay, csv)))
        .isEqualTo(CLEAN.replace("\n", "\r\n").replace("C1;C2", "\"C1;C2\""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "Petrel,B2 | Petrel,B9 | row 3: the board has no berth 'B9'",
        "Petrel,B2 | Petrel,B1 | row 2 and row 3: not a lawful plan (overlap)",
        "b,Petrel | a,Petrel | row 3: the id 'a' is in row 2 too",
        "2030-01-15T09:00:00+01:00 | 01/02/2030 09:00 | row 3: the start '01/02/2030 09:00' is not",
        "2030-01-15T09:00:00+01:00 | 2029-10-28 02:30 | row 3: the start '2029-10-28 02:30' falls in",
        "2030-01-16 | 2030-01-14 | row 3: the call must start before it ends",
        "2030-01-16 | 2030-02-30 | row 3: the end",
        "Late | \"Late | row 2: a cell's quotation marks",
        "Late | Late, very | row 2: '93' is in a column without a heading",
        "00:00+01:00,, | 00:00+01:00,Late, very, | row 3: it has more cells than the row of headings",
        "vessel | Vessel name | row 1: there is no column 'vessel'",
        "cranes | carnes | row 1: there is no column 'cranes'",
        "note | Notes | row 1: there is no column 'note'",
        "2030-01-15T09:00:00+01:00 | 1894694400 | row 3: the start '1894694400' is not a date",
        ",93 | ,1.23456789012346E+019 | row 2: the IMO '1.23456789012346E+019' is a number that",
        "C1;C2 | C1 C2 | row 2: the board has no crane 'C1 C2'; put semicolons",
        ",93 | ,9.3E+11 | row 2: the IMO '9.3E+11' is a number that a spreadsheet has shortened",
        "berth | quay | row 1: the headings lack berth",
        "IMO | Note | row 1: the column 'Note' is there twice"
      })
  void aMistakeIsNamedWithItsRow(String right, String wrong, String message) {
    assertThatThrownBy(() -> app.withCsv(quay, CLEAN.replace(right, wrong)))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(message);
  }

  @Test
  void aTimeWithoutAnOffsetIsNotGuessed() {
    assertThatThrownBy(() -> app.withCsv(quayIn(""), CLEAN.replace("+01:00", "")))
        .hasMessageContaining("has no offset");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=1+1",
        "+1",
        "-1",
        "@a",
        "\t=a",
        "\r=a",
        " =a",
        "'=a",
        "''+",
        "'a",
        "a,\"b\"\r\n",
        " a ",
        "note",
        "field:x"
      })
  void anyTextComesBackAndNoCellIsAFormula(String text) throws IOException {
    ObjectNode plan = (ObjectNode) JsonMapper.shared().readTree(quay);
    ObjectNode call = plan.putObject("calls").putObject("=").put("id", "=").put("berth", "B1");
    call.put("vessel", text)
        .put("note", text)
        .put("start", -99_999_999_999L)
        .put("end", Limits.MAX_INTEGER);
    call.putObject("fields").put(text.strip(), text);
    byte[] state = app.create(CallJson.bytesOf(plan)).toJson();

    String csv = app.toCsv(state);

    assertThat(app.withCsv(quay, csv)).isEqualTo(state);
    assertThat(CSVParser.parse(csv, CSVFormat.RFC4180).stream().flatMap(row -> row.stream()))
        .noneMatch(cell -> cell.matches("(?s)([\t\r]|\\s*[-=+@]).*"));
  }

  @Test
  void whatASpreadsheetChangesByItselfChangesNoCall() {
    byte[] plan = app.withCsv(quay, CLEAN.replace("Late", "\"Late,\nvery \""));

    assertThat(app.withCsv(plan, CLEAN.replace("Late", "\"Late,\r\nvery\""))).isEqualTo(plan);

    byte[] numbered = app.withCsv(quay, CLEAN.replace(",93", ",09321483"));
    for (String number : List.of("9321483", "9321483.0", "\"9,321,483\"")) {
      assertThat(app.withCsv(numbered, CLEAN.replace("IMO", "Imo").replace(",93", "," + number)))
          .isEqualTo(numbered);
    }
  }

  /** The second of each pair is what LibreOffice 7.4 makes of the first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0093 | 93",
        "12.50 | 12.5",
        "1,200 | 1200",
        "10000000000000000000 | 1E+019",
        "14:00 | 02:00:00 PM",
        "2030-01-05 14:00 | 2030-01-05 14:00:00",
        "true | TRUE",
        "50% | 50.00%"
      })
  void aRewrittenValueOrNameChangesNothingUnlessItIsMarked(String value, String saved) {
    String table =
        "id,berth,cranes,start,end,\"%1$s\"\n\"%1$s\",\"%1$s\",\"%1$s\"," + STAY + "\"%2$s\"";
    byte[] named =
        app.create("{\"berths\":[\"%s\"],\"cranes\":[\"%1$s\"]}".formatted(value).getBytes(UTF_8))
            .toJson();
    byte[] plan = app.withCsv(named, table.formatted(value, value));

    assertThat(app.withCsv(plan, table.formatted(saved, saved))).isEqualTo(plan);
    assertThat(new String(app.withCsv(plan, table.formatted(value, "'" + saved)), UTF_8))
        .contains(":\"" + saved + "\"}");
  }

  @Test
  void aDateThatASpreadsheetMayHaveMadeIsNotTakenForAChange() {
    String csv = CLEAN.replace("Late", "3/4").replace("b,Petrel", "1/2,Petrel");
    byte[] plan = app.withCsv(quay, csv);

    assertThat(app.toCsv(plan)).contains(",'3/4,", "'1/2,");
    assertThatThrownBy(() -> app.withCsv(plan, csv.replace("3/4", "03/04/27")))
        .hasMessageStartingWith("row 2: the note '03/04/27' may be a date");
    assertThatThrownBy(() -> app.withCsv(plan, csv.replace("1/2", "01/02/27")))
        .hasMessageStartingWith("row 3: the id '01/02/27' may be a date");
    assertThat(app.withCsv(plan, csv.replace("3/4", "3/5"))).isNotEqualTo(plan);
  }

  @Test
  void aMissingColumnOrCellErasesNothing() {
    byte[] plan = app.withCsv(quay, CLEAN);
    String needed = CLEAN.replaceAll("(?m)^([^,]*),[^,]*(,[^,]*),[^,]*(,[^,]*,[^,]*),.*", "$1$2$3");

    assertThat(needed).startsWith("id,berth,start,end\n");
    assertThat(app.withCsv(plan, needed.replace("\na,", "\nA,"))).isEqualTo(plan);
    assertThatThrownBy(() -> app.withCsv(plan, CLEAN.replace("Late,", "")))
        .hasMessageStartingWith("row 2: it ends before the column 'IMO'");
  }

  @Test
  void aStrayQuotationMarkSwallowsNoRow() {
    String dittos = CLEAN.replace("Late,93", "\",93").replace("+01:00,,", "+01:00,\",");

    assertThatThrownBy(() -> app.withCsv(quay, dittos))
        .hasMessageStartingWith("row 2: the note holds other rows");
  }

  @Test
  void anyPlanComesBackAndNoSeparatorMakesAFormula() {
    var random = new Random(1);
    List<String> bits =
        List.of(
            "=", "-", "@", "'", "\"", ";", "\t", "\n", "|", ",", " ", "\u3000", "\0", "\\", "a",
            "A", "0", "1", "/", "field:");
    Supplier<String> texts =
        () ->
            random
                .ints(1 + random.nextInt(4), 0, bits.size())
                .mapToObj(bits::get)
                .collect(joining());
    for (int round = 0; round < 5_000; round++) {
      List<String> names = Stream.generate(texts).distinct().limit(2).toList();
      ObjectNode plan = CallJson.object();
      names.forEach(plan.putArray("berths")::add);
      names.forEach(plan.putArray("cranes")::add);
      byte[] empty = app.create(CallJson.bytesOf(plan)).toJson();
      ObjectNode calls = plan.putObject("calls");
      for (String name : names) {
        ObjectNode call = calls.putObject(name).put("id", name).put("berth", name);
        call.put("start", calls.size()).put("end", calls.size() + 1);
        call.put("vessel", texts.get()).put("note", texts.get());
        names.forEach(call.putArray("cranes")::add);
        call.putObject("fields").put(name, texts.get());
      }
      byte[] state = app.create(CallJson.bytesOf(plan)).toJson();

      String csv = app.toCsv(state);

      assertThat(app.diff(state, app.withCsv(state, csv), 10_000)).as(csv).isEmpty();
      assertThat(app.diff(state, app.withCsv(empty, csv), 10_000)).as(csv).isEmpty();
      assertThat(csv).doesNotContainPattern("[;\t\n|][\" \0]*[-=@]| [\" \0]*=");
    }
  }

  @Test
  void aDamagedFileGivesAPlanOrAMessage() {
    var random = new Random(1);
    byte[] plan = app.withCsv(quay, CLEAN);
    String marks = "0123459+-:./,;'\" \nTZE%";
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      var csv = new StringBuilder(CLEAN);
      for (int i = random.nextInt(3); i >= 0; i--) {
        int at = random.nextInt(csv.length() - 3);
        csv.replace(at, at + random.nextInt(4), "" + marks.charAt(random.nextInt(marks.length())));
      }
      try {
        app.withCsv(plan, csv.toString());
      } catch (BadInputException e) {
        assertThat(e).hasMessageStartingWith("row ");
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 19_999);
  }

  @Test
  void millionsOfEmptyRowsAreRefused() {
    assertThatThrownBy(() -> app.withCsv(quay, CLEAN + "\n".repeat(2 << 20)))
        .hasMessageStartingWith("row 1048577: a table has at most");
  }

  @Test
  void plainChangesAreNeitherIgnoredNorRefused() {
    byte[] plan = app.withCsv(quay, CLEAN);
    String note = "\"Pilot 06:00, tugs arrive 07:00\nLate\"";
    String csv = CLEAN.replace("Late,93", note + ",\"93,000\"").replace("b,Pet", "b\u00a0c,Pet");

    assertThat(app.toCsv(app.withCsv(plan, csv))).contains(note, "93,000", "b\u00a0c,");
  }

  private byte[] quayIn(String zone) {
    String init = "{'berths':['B1','B2'],'cranes':['C1','C2'],'timeZone':'" + zone + "'}";
    return app.create(init.replace('\'', '"').getBytes(UTF_8)).toJson();
  }
}
