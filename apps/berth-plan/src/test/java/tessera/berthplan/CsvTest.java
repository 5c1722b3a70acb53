package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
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
        CLEAN.replace(",,\n", "\n").strip());
  }

  @ParameterizedTest
  @MethodSource("savedOtherwise")
  void aFileAsPeopleSaveItGivesTheSamePlan(String csv) {
    assertThat(app.toCsv(app.withCsv(quay, csv))).isEqualTo(CLEAN.replace("\n", "\r\n"));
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

  private byte[] quayIn(String zone) {
    String init = "{'berths':['B1','B2'],'cranes':['C1','C2'],'timeZone':'" + zone + "'}";
    return app.create(init.replace('\'', '"').getBytes(UTF_8)).toJson();
  }
}
