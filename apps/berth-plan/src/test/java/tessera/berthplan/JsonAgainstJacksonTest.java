package tessera.berthplan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.app.BadInputException;
import tessera.app.State;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** Compares the hand-written JSON reader and writer with Jackson. */
class JsonAgainstJacksonTest {
  private static final int MUTANTS = Integer.getInteger("mutants", 100_000);

  private static final String CALL =
      "{'id':'c1','vessel':'Gö\\u0074e\\n🚢\\\\','berth':'B1','cranes':['C1','C2','C3'],"
          + "'start':-10,'end':9007199254740991,'note':'a note of some length','version':0,"
          + "'fields':{'c1':'','imo':'9321483'}}";

  private static final List<String> EDITS =
      List.of(
          "[{'op':'book','call':" + CALL + "}]",
          "[{'id':'c','ifVersion':41,'set':{'start':1800000000,'cranes':[]},'op':'amend'}]",
          " [ {'op' : 'cancel',\n\t'id':'" + "x".repeat(63) + "'}\r, {'op':'equip'} ] ",
          "[{'op':'equip','addBerths':['A'],'removeBerths':[],'addCranes':['\\'','é'],"
              + "'removeCranes':['B'],'timeZone':'Asia/Singapore'}]");

  private static final List<String> PLANS =
      List.of(
          "{}",
          "{'berths':['B1'],'cranes':[],'calls':{'c1':%s,'c2':%s}}"
              .formatted(CALL, CALL.replace("c1", "c2")));

  /** Fragments that mutations insert. Each character stands for one byte. */
  private static final List<String> FRAGMENTS =
      List.of(
          ("{|}|[|]|,|:|\"|\\|\\\\|\\\"|\\u|\\ud83d|\\udea2|\\u0000| |\n|\f|\0|-|+|0|1|2|9|.|e|E5|"
                  + "null|true|/**/|'|\u007f|\u0080|\u00c0\u00a2|\u00ed\u00a0\u0080|\u00ff|"
                  + "\u00ef\u00bb\u00bf|\"id\":\"c1\",|,\"end\":1|\"op\":\"book\",|\"set\":{},|"
                  + "18446744073709551617")
              .split("\\|", -1));

  @Test
  void whatThePlainReaderTakesOfAnEditJacksonReadsAlike() {
    fuzz(EDITS, Parser::ops);
  }

  @Test
  void whatThePlainReaderTakesOfAPlanJacksonReadsAlike() {
    fuzz(PLANS, in -> Parser.plan(in, true));
  }

  @Test
  void whatTheFastPathTakesOfAnEditHasTheEffectThatJacksonReads() {
    var app = new BerthPlanApp();
    byte[] init =
        json(
            "{'berths':['B1'],'cranes':['C1','C2','C3'],'calls':{'c':{'id':'c','berth':'B1',"
                + "'cranes':['C2'],'start':-30,'end':-20,'fields':{'imo':'1'},'note':'old'}}}");
    List<String> seeds =
        List.of(
            "[{'op':'book','call':" + CALL.replaceAll(",'fields.*", "}") + "}]",
            "[{'id':'c','ifVersion':0,'set':{'start':-25,'cranes':['C1','C2']},'op':'amend'}]",
            "[{'op':'amend','id':'c','set':{'note':'new','vessel':'V','berth':'B1','end':1}}]",
            " [ {'op' : 'cancel',\n\t'id':'c'}\r ] ");
    State[] plans = {app.create(init), app.create(new byte[0])};
    var single = new SingleOp();
    seeds.forEach(seed -> assertThat(single.read(json(seed))).as(seed).isTrue());
    var random = new Random(1);
    int taken = 0;
    for (int i = 0; i < MUTANTS; i++) {
      byte[] ops = mutate(json(seeds.get(i % seeds.size())), random);
      var unused = app.prefetch(plans, new byte[][] {ops, ops}); // It must take any bytes.
      if (single.readAgain(ops)) {
        taken++;
        // Only Jackson reads a byte order mark.
        byte[] marked = ("\u00ef\u00bb\u00bf" + new String(ops, ISO_8859_1)).getBytes(ISO_8859_1);
        assertThat(effectOf(ops, app, init))
            .as(HexFormat.of().formatHex(ops))
            .isEqualTo(effectOf(marked, app, init));
      }
    }
    assertThat(taken).isBetween(MUTANTS / 50, MUTANTS / 2);
  }

  private static List<Object> effectOf(byte[] ops, BerthPlanApp app, byte[] init) {
    var plan = (BerthPlan) app.create(init);
    return List.of(
        app.latestVersionNamedIn(ops),
        plan.growthBound(ops, 0) > 0,
        plan.apply(ops, 1),
        plan.hash(),
        new String(plan.toJson(), ISO_8859_1));
  }

  @Test
  void whatIsOddButRightIsStillRead() {
    String plain = "[{\"op\":\"cancel\",\"id\":\"c\"}]";
    List<Op> ops = Parser.ops(plain.getBytes(UTF_8));

    assertThat(Parser.ops(plain.replace("id", "\\u0069d").getBytes(UTF_8))).isEqualTo(ops);
    assertThat(Parser.ops(('\ufeff' + plain).getBytes(UTF_8))).isEqualTo(ops);
    assertThat(Parser.ops(plain.getBytes(UTF_16LE))).isEqualTo(ops);
  }

  @Test
  void everyCharacterAndEveryLengthOfNumberIsWrittenAsJacksonWouldWriteIt() {
    var jackson =
        JsonMapper.builder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();
    String note =
        IntStream.range(0, 0x100).mapToObj("\\u%04x"::formatted).collect(Collectors.joining());
    State plan = new BerthPlanApp().create(json("{'berths':['B']}"));
    String book =
        "[{'op':'book','call':{'id':'%d🚢\\t','berth':'B','start':%d,'end':%d,'note':'%s€'}}]";
    LongStream.iterate(1, power -> power < Limits.MAX_INTEGER, power -> 10 * power)
        .flatMap(power -> LongStream.of(power, 1 - power))
        .forEach(
            end ->
                assertThat(plan.apply(json(book.formatted(end, end - 1, end, note)), 1)).isEmpty());

    assertThat(plan.toJson()).isEqualTo(jackson.writeValueAsBytes(jackson.readTree(plan.toJson())));
    assertThat(new BerthPlanApp().restore(plan.toJson()).hash()).isEqualTo(plan.hash());
  }

  private static <T> void fuzz(List<String> seeds, Function<JsonInput, T> reader) {
    seeds.forEach(seed -> assertThat(isPlain(json(seed), reader)).as(seed).isTrue());
    var random = new Random(1);
    int taken = 0;
    for (int i = 0; i < MUTANTS; i++) {
      taken += isPlain(mutate(json(seeds.get(i % seeds.size())), random), reader) ? 1 : 0;
    }
    assertThat(taken).isBetween(MUTANTS / 50, MUTANTS / 2);
  }

  private static <T> boolean isPlain(byte[] json, Function<JsonInput, T> reader) {
    T plain;
    try {
      plain = PlainInput.read(json, reader);
    } catch (BadInputException gaveUp) {
      return false;
    }
    String hex = HexFormat.of().formatHex(json);
    assertThat(plain).as(hex).isEqualTo(JacksonInput.read(json, hex, reader));
    return true;
  }

  private static byte[] mutate(byte[] json, Random random) {
    var bytes = new StringBuilder(new String(json, ISO_8859_1));
    do {
      int at = random.nextInt(bytes.length() + 1);
      int from = random.nextInt(bytes.length() + 1);
      String fragment = FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
      switch (random.nextInt(6)) {
        case 0 -> bytes.insert(at, fragment);
        case 1 -> bytes.replace(at, at + 1, fragment);
        case 2 -> bytes.replace(at, at + 1, String.valueOf((char) random.nextInt(256)));
        case 3 -> bytes.delete(at, at + 1 + random.nextInt(1 << random.nextInt(9)));
        case 4 -> bytes.insert(at, bytes.substring(Math.min(from, at), at));
        default -> bytes.replace(0, bytes.length(), bytes.toString().replace("c2", "c1"));
      }
    } while (random.nextInt(3) == 0);
    return bytes.toString().getBytes(ISO_8859_1);
  }

  private static byte[] json(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }
}
