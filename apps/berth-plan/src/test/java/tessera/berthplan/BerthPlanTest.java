package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.app.BadInputException;
import tessera.app.Hold;
import tessera.app.Rejection;

/** Tests the berth plan's rules with examples. JSON is written here with single quotes. */
class BerthPlanTest {
  private static final String APPLIED = "applied";

  private final BerthPlanApp app = new BerthPlanApp();
  private BerthPlan plan = create("{'berths':['B1','B2'],'cranes':['C1','C2','C3']}");
  private long seq;

  @Test
  void theHashIsTheDocumentedOne() {
    seq = 40;
    edit(
        "{'op':'book','call':{'id':'c17','vessel':'Aurora','berth':'B1','cranes':['C1','C2'],"
            + "'start':1800000000,'end':1800086400}}");

    // Computed from PartHash's description, with the reference implementation of xxHash.
    assertThat(plan.hash()).hasToString("4c78ef21f8e732ee5115b031fac73b1b");
  }

  @Test
  void aFlippedBitDoesNotMatchTheHash() {
    edit("{'op':'book','call':{'id':'c17','vessel':'Aurora','berth':'B1','start':1,'end':2}}");
    Utf8Text vessel = plan.calls().inOrderOfId().get(0).vessel();

    vessel.bytes()[vessel.from()] ^= 2;

    assertThat(plan.matchesItsHash()).isFalse();
  }

  @Test
  void theHashesAreThoseThatClientsAreGiven() throws IOException {
    String page = Files.readString(Path.of("../../docs/hashes.md"));
    List<MatchResult> vectors =
        Pattern.compile("`(\\{\"berths\".*)` \\| `(\\w{32})`").matcher(page).results().toList();

    assertThat(vectors).hasSizeGreaterThan(5);
    for (MatchResult vector : vectors) {
      assertThat(app.restore(vector.group(1).getBytes(UTF_8)).hash()).hasToString(vector.group(2));
    }
  }

  @Test
  void theOrderOfAListIsPartOfTheHash() {
    assertThat(create("{'berths':['A','B','C']}").hash())
        .isNotEqualTo(create("{'berths':['A','C','B']}").hash())
        .isNotEqualTo(create("{'cranes':['A','B','C']}").hash());
  }

  @Test
  void initMayBeEmptyOrHoldCallsWhichStartAtVersionZero() {
    assertThat(create("{}").toJson()).isEqualTo(json("{'berths':[],'cranes':[],'calls':{}}"));
    assertThat(
            create(
                    "{'berths':['B'],'calls':{'c':{'id':'c','berth':'B','start':1,'end':2,"
                        + "'version':9}}}")
                .toJson())
        .isEqualTo(
            json(
                "{'berths':['B'],'cranes':[],'calls':{'c':{'id':'c','vessel':'','berth':'B',"
                    + "'cranes':[],'start':1,'end':2,'note':'','version':0}}}"));
  }

  @Test
  void anUnlawfulInitIsBadInput() {
    assertThatThrownBy(() -> create("{'calls':{'c':{'id':'c','berth':'B','start':1,'end':2}}}"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("needs berth 'B'");
    assertThatThrownBy(() -> create("{'cranes':['C','C']}")).hasMessageContaining("crane 'C'");
  }

  @Test
  void twoShipsSwapBerthsInOneEditButNotInTwo() {
    edit(book("a", "B1", 0, 10), book("b", "B2", 5, 15));

    assertThat(edit(amend("a", "'berth':'B2'"))).isEqualTo("overlap");
    assertThat(edit(amend("a", "'berth':'B2'"), amend("b", "'berth':'B1'"))).isEqualTo(APPLIED);
  }

  @Test
  void aRejectionSaysWhatCollided() {
    edit(book("a", "B1", 0, 10));

    assertThat(plan.apply(json("[" + book("b", "B1", 9, 12) + "]"), 2))
        .contains(
            new Rejection("overlap", "calls 'b' and 'a' would both hold berth 'B1' over [9, 10)"));
  }

  @Test
  void ifVersionIsComparedWithTheVersionBeforeTheEdit() {
    edit(book("a", "B1", 0, 10));
    String touch = "{'op':'amend','id':'a','ifVersion':1,'set':{}}";

    assertThat(edit(touch, touch)).isEqualTo(APPLIED);
    assertThat(edit(touch)).isEqualTo("changed");
  }

  @Test
  void aBerthInUseGoesOnlyWithItsCallsOrComesBackWithThem() {
    edit(book("a", "B1", 0, 10), book("b", "B1", 10, 20));
    String remove = "{'op':'equip','removeBerths':['B1']}";

    assertThat(edit(remove, cancel("a"))).isEqualTo("unequipped");
    assertThat(edit(remove, "{'op':'equip','addBerths':['B1']}")).isEqualTo(APPLIED);
    assertThat(edit(book("c", "B1", 5, 6))).isEqualTo("overlap");
    assertThat(edit(remove, cancel("a"), amend("b", "'berth':'B2'"))).isEqualTo(APPLIED);
  }

  @Test
  void aBoardIsFullAtTenThousandCalls() {
    assertThat(edit(many(10_000, i -> book("c" + i, "B1", i, i + 1)))).isEqualTo(APPLIED);

    assertThat(edit(book("more", "B2", 0, 1))).isEqualTo("full");
    assertThat(edit(cancel("c0"), book("more", "B2", 0, 1))).isEqualTo(APPLIED);
  }

  @Test
  void aBoardIsFullAtAThousandBerthsOrCranes() {
    String names = many(1_000, i -> "'N" + i + "'");
    plan = create("{'berths':[" + names + "],'cranes':[" + names + "]}");

    assertThat(edit("{'op':'equip','addBerths':['more']}")).isEqualTo("full");
    assertThat(edit("{'op':'equip','addCranes':['more']}")).isEqualTo("full");
    assertThat(edit("{'op':'equip','addCranes':['more'],'removeCranes':['N7']}"))
        .isEqualTo(APPLIED);
  }

  @Test
  void aBoardIsFullAtSixteenMebibytesWhetherBookedOrAmended() {
    String longNote = "'note':'" + "x".repeat(4_096) + "'";
    edit(book("short", "B2", 0, 1));

    int i = 0;
    while (edit(book("c" + i, "B1", i, i + 1), amend("c" + i, longNote)).equals(APPLIED)) {
      i++;
    }

    assertThat(plan.toJson().length).isBetween((16 << 20) - 4_300, 16 << 20);
    assertThat(edit(book("c" + i, "B1", i, i + 1).replace("}}", "," + longNote + "}}")))
        .isEqualTo("full");
    assertThat(edit(amend("short", longNote), book("b", "B2", 1, 2), amend("b", longNote)))
        .isEqualTo("full");
    assertThat(edit(cancel("c0"), amend("short", longNote))).isEqualTo(APPLIED);
  }

  @Test
  void aHundredTimesTheCallsCostFarLessThanAHundredTimesTheWork() {
    long small = workOfSomeEditsAmong(100);
    long large = workOfSomeEditsAmong(9_999);

    assertThat(large).isGreaterThan(small).isLessThan(3 * small);
  }

  private long workOfSomeEditsAmong(int calls) {
    plan = create("{'berths':['B1'],'cranes':['C1']}");
    edit(many(calls, i -> book("c" + i, "B1", 10L * i, 10L * i + 5)));
    edit(many(calls, i -> amend("c" + i, "'cranes':['C1']")));
    int middle = 10 * (calls / 2);
    long before = plan.calls().visits();

    assertThat(edit(book("new", "B1", middle + 5, middle + 8))).isEqualTo(APPLIED);
    assertThat(edit(amend("new", "'cranes':['C1']"))).isEqualTo(APPLIED);
    assertThat(edit(amend("new", "'start':0,'end':999999"))).isEqualTo("overlap");
    assertThat(edit("{'op':'equip','removeCranes':['C1']}")).isEqualTo("unequipped");
    assertThat(edit(cancel("new"))).isEqualTo(APPLIED);
    assertThat(plan.hash()).isNotNull();
    return plan.calls().visits() - before;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {}                                                  | ops must be a list
          []                                                  | at least one operation
          [{'op':'cancel','id':'a'}] 1                        | nothing after it
          [{'op':'cancel','id':'a'                            | not valid JSON
          [{'op':'cancel','id':'a','id':'b'}]                 | not valid JSON
          [7]                                                 | ops/0 must be an object
          [{'id':'a'}]                                        | ops/0 needs 'op'
          [{'op':'sink'}]                                     | use book, amend, cancel or equip
          [{'op':'cancel','id':''}]                           | ops/0/id must not be empty
          [{'op':'cancel','id':'\\ud800'}]                    | surrogate
          [{'op':'cancel','id':'a','ifversion':1}]            | ops/0/ifversion is no field
          [{'op':'cancel','id':'a','set':{}}]                 | can't have 'set'
          [{'op':'amend','id':'a'}]                           | needs 'set'
          [{'op':'amend','id':'a','set':{'version':2}}]       | ops/0/set can change neither
          [{'op':'amend','id':'a','set':{'start':1.5}}]       | ops/0/set/start must be a whole
          [{'op':'amend','id':'a','set':{'end':9007199254740992}}] | must lie within
          [{'op':'amend','id':'a','set':{'note':null}}]       | ops/0/set/note must be a string
          [{'op':'amend','id':'a','set':{'cranes':['C','C']}}] | names a crane twice
          [{'op':'amend','id':'a','set':{'fields':{'imo':1}}}] | fields/imo must be a string
          [{'op':'amend','id':'a','set':{'fields':{'':'x'}}}] | must have a name of 1 to 64
          [{'op':'amend','id':'a','set':{'fields':{'a':'','a':''}}}] | not valid JSON
          [{'op':'cancel','id':'a','timeZone':'UTC'}]         | can't have 'timeZone'
          [{'op':'book','call':{'id':'a','start':1,'end':2}}] | ops/0/call needs 'berth'
          """)
  void malformedOperationsAreToldWhatToChange(String ops, String message) {
    assertThatThrownBy(() -> app.validate(json(ops)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  void namesAndNotesAreMeasuredInBytes() {
    assertThat(edit(book("é".repeat(32), "B1", 0, 1))).isEqualTo(APPLIED);

    assertThatThrownBy(() -> edit(cancel("é".repeat(33)))).hasMessageContaining("shorten it to 64");
    assertThatThrownBy(() -> edit(amend("a", "'note':'" + "é".repeat(2_049) + "'")))
        .hasMessageContaining("shorten it to 4096");
  }

  @Test
  void aCallKeepsUpToSixteenFieldsOfTheOperatorsOwn() {
    edit(book("a", "B1", 0, 1));
    String value = "x".repeat(255);
    IntFunction<String> fields =
        count -> amend("a", "'fields':{" + many(count, i -> "'" + i + "':'" + value + "'") + "}");

    assertThat(edit(fields.apply(16), amend("a", "'note':'Two tugs'"))).isEqualTo(APPLIED);

    assertThat(new String(plan.toJson(), UTF_8)).contains("\"15\":\"" + value + '"', "Two tugs");
    assertThatThrownBy(() -> edit(fields.apply(17))).hasMessageContaining("up to 16 fields");
    assertThatThrownBy(() -> edit(amend("a", "'fields':{'a':'x" + value + "'}")))
        .hasMessageContaining("shorten it to 255");
    assertThatThrownBy(() -> edit(amend("a", "'fields':{'" + "x".repeat(65) + "':''}")))
        .hasMessageContaining("1 to 64 bytes");
  }

  @Test
  void aPlanWhoseTimeZoneAndFieldsAreRemovedIsAsIfItNeverHadThem() {
    String init = "{'berths':['B'],'calls':{'a':{'id':'a','berth':'B','start':1,'end':2%s}}%s}";
    BerthPlan plain = create(init.formatted("", ""));
    plan = create(init.formatted(",'fields':{'imo':'9321483'}", ",'timeZone':'Asia/Singapore'"));
    assertThat(plan.hash()).isNotEqualTo(plain.hash());

    plan.apply(json("[{'op':'equip','timeZone':''}," + amend("a", "'fields':{}") + "]"), 0);

    assertThat(plan.toJson()).isEqualTo(plain.toJson());
    assertThat(plan.hash()).isEqualTo(plain.hash());
  }

  @Test
  void aPartThatSetsTheTimeZoneHoldsIt() {
    plan.hold(json("[{'op':'equip','timeZone':'UTC'}]"));

    assertThat(edit("{'op':'equip','timeZone':''}")).isEqualTo(Rejection.HELD);
    assertThat(edit("{'op':'equip','addBerths':['B3']}")).isEqualTo(APPLIED);
  }

  @Test
  void aGuardedEquipIsRejectedUnlessTheQuayIsAsItWasBeforeTheEdit() {
    assertThat(edit("{'op':'equip','ifBerths':['B2','B1']}")).isEqualTo("changed");
    assertThat(edit("{'op':'equip','ifCranes':['C1','C2']}")).isEqualTo("changed");
    assertThat(edit("{'op':'equip','ifTimeZone':'UTC'}")).isEqualTo("changed");

    String guards = "'ifBerths':['B1','B2'],'ifCranes':['C1','C2','C3'],'ifTimeZone':''";
    String change = "{'op':'equip','removeCranes':['C1'],'timeZone':'UTC'}";
    assertThat(edit(change + ",{'op':'equip'," + guards + "}")).isEqualTo(APPLIED);
  }

  @Test
  void aNameIsReusedOnlyIfTheEditWritesEveryCallThatHasIt() {
    assertThat(edit(book("a", "B2", 0, 1))).isEqualTo(APPLIED);
    String reuse =
        "{'op':'equip','removeBerths':['B2']},"
            + "{'op':'equip','addBerths':['B2'],'removeBerths':['B2']%s},"
            + "{'op':'equip','addBerths':['B2']}";
    String guarded = reuse.replace("%s", ",'ifBerths':['B1','B2']");

    assertThat(edit(guarded)).isEqualTo("unequipped");
    assertThat(edit(reuse.replace("%s", ""))).as("as in an older log").isEqualTo(APPLIED);
    assertThat(edit(guarded + ",{'op':'amend','id':'a','set':{'berth':'B1'}}")).isEqualTo(APPLIED);
  }

  private static String reuse(String kind, String name, String list) {
    return ("{'op':'equip','removeKIND':['NAME']},"
            + "{'op':'equip','addKIND':['NAME'],'removeKIND':['NAME'],'ifKIND':[LIST]},"
            + "{'op':'equip','addKIND':['NAME']}")
        .replace("KIND", kind)
        .replace("NAME", name)
        .replace("LIST", list);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          changed | {'op':'book','call':{'id':'b','berth':'B2','start':5,'end':6}}
          changed | {'op':'book','call':{'id':'b','berth':'B1','cranes':['C3'],'start':5,'end':6}}
          changed | {'op':'amend','id':'a','set':{'berth':'B2'}}
          changed | {'op':'amend','id':'a','set':{'cranes':['C1','C3']}}
          changed | {'op':'amend','id':'a','set':{'cranes':['C3']}},{'op':'equip','ifBerths':['B1','B2']}
          applied | {'op':'amend','id':'a','set':{'cranes':['C3']}},{'op':'equip','ifCranes':['C1','C2','C3']}
          applied | {'op':'equip','ifBerths':['B1','B2']},{'op':'amend','id':'a','set':{'berth':'B2'}}
          applied | {'op':'amend','id':'a','set':{'berth':'B1','cranes':['C1']}}
          applied | {'op':'amend','id':'a','set':{'note':'late','end':9}}
          applied | {'op':'cancel','id':'a'}
          """)
  void aReusedNameIsGivenOnlyWithAGuard(String outcome, String ops) {
    plan.recordReusedNames();
    String both =
        reuse("Berths", "B2", "'B1','B2'") + "," + reuse("Cranes", "C3", "'C1','C2','C3'");
    assertThat(edit(both + "," + book("a", "B2", 0, 1))).isEqualTo(APPLIED);
    var restored = (BerthPlan) app.restore(plan.toJson());
    assertThat(restored.hash()).isEqualTo(plan.hash()).isEqualTo(app.hashOf(plan.toJson()));
    assertThat(plan.matchesItsHash()).isTrue();

    assertThat(restored.hold(json("[" + ops + "]")) instanceof Rejection no ? no.reason() : APPLIED)
        .isEqualTo(outcome);
    assertThat(edit(ops)).isEqualTo(outcome);
  }

  @Test
  void aReusedNameIsListedWhileItIsOnTheBoard() {
    plan.recordReusedNames();
    var first = plan.hash();
    edit(reuse("Berths", "B2", "'B1','B2'"));
    edit("{'op':'equip','removeBerths':['B2']},{'op':'equip','addBerths':['B2']}");
    assertThat(new String(plan.toJson(), UTF_8)).endsWith(",\"reusedBerths\":[\"B2\"]}");
    assertThat(plan.hash()).isNotEqualTo(first);

    edit("{'op':'equip','removeBerths':['B2']}");
    edit("{'op':'equip','addBerths':['B2']}");

    assertThat(plan.hash()).isEqualTo(first);
    assertThat(edit(book("a", "B2", 0, 1))).isEqualTo(APPLIED);
  }

  @Test
  void aHeldBookingWithoutAGuardHoldsItsNames() {
    plan.recordReusedNames();
    var move = (Hold) plan.hold(json("[" + book("a", "B2", 0, 1) + "]"));

    assertThat(edit(reuse("Berths", "B2", "'B1','B2'"))).isEqualTo(Rejection.HELD);
    assertThat(edit(reuse("Berths", "B1", "'B1','B2'"))).isEqualTo(APPLIED);

    move.apply(++seq);
    assertThat(plan.calls().size()).isOne();
  }

  @Test
  void aPlanListsOnlyItsOwnNamesAsReusedAndEachOnce() {
    for (String names : List.of("'B3'", "'B1','B1'")) {
      assertThatThrownBy(() -> create("{'berths':['B1'],'reusedBerths':[" + names + "]}"))
          .isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void aGuardOfTheQuayAndAChangeToItHoldEachOther() {
    String guarded = "{'op':'equip','ifBerths':['B1','B2'],'ifTimeZone':''}";
    plan.hold(json("[" + book("a", "B1", 0, 1) + "]"));
    for (String change : List.of("'addBerths':['B3']", "'timeZone':'UTC'")) {
      String equip = "{'op':'equip'," + change + "}";
      var guard = (Hold) plan.holdAgain(json("[" + guarded + "]"));
      assertThat(edit(equip)).isEqualTo(Rejection.HELD);
      guard.release();

      var part = (Hold) plan.hold(json("[" + equip + "]"));
      assertThat(edit(guarded)).isEqualTo(Rejection.HELD);
      part.release();
    }
    assertThat(edit(guarded)).isEqualTo(APPLIED);
  }

  @Test
  void aBookingThatGuardsTheBerthsNeverGetsTheNewBearerOfAName() {
    String booking = book("a", "B2", 0, 1) + ",{'op':'equip','ifBerths':['B1','B2']}";
    String both = "'addBerths':['B2','B1'],'removeBerths':['B2','B1'],'ifBerths':['B1','B2']";
    String swap =
        "{'op':'equip','removeBerths':['B1','B2']},"
            + ("{'op':'equip'," + both + "},")
            + "{'op':'equip','addBerths':['B2','B1']}";

    var move = (Hold) plan.hold(json("[" + booking + "]"));
    assertThat(edit(swap)).isEqualTo(Rejection.HELD);
    assertThat(edit(book("b", "B1", 0, 1) + ",{'op':'equip','ifBerths':['B1','B2']}"))
        .as("guards do not hold each other")
        .isEqualTo(APPLIED);
    move.release();
    assertThat(edit("{'op':'cancel','id':'b'}," + swap)).isEqualTo(APPLIED);

    assertThat(edit(booking)).isEqualTo("changed");
    assertThat(((Rejection) plan.hold(json("[" + booking + "]"))).reason()).isEqualTo("changed");
  }

  @Test
  void largePartsAreHeldBesideEachOtherInLittleTime() {
    String cranes = many(20, i -> "'" + i + "'");
    String call = "'%d':{'id':'%<d','berth':'B','cranes':[%s],'start':%d,'end':%d}";
    String calls = many(10_000, i -> call.formatted(i, cranes, i, i + 1));
    plan = create("{'berths':['B'],'cranes':[" + cranes + "],'calls':{" + calls + "}}");
    byte[] early = json("[" + many(5_000, i -> amend("" + i, "")) + "]");
    byte[] late = json("[" + many(5_000, i -> amend("" + (5_000 + i), "")) + "]");
    Runnable holdLate = () -> ((Hold) plan.hold(late)).release();

    assertTakesLessThan(
        12,
        () -> cpuNanos(holdLate),
        () -> {
          var other = (Hold) plan.hold(early);
          long nanos = cpuNanos(holdLate);
          other.release();
          return nanos;
        });
    var first = (Hold) plan.hold(early);
    var second = (Hold) plan.hold(late);
    first.apply(1);
    assertThat(edit(book("new", "B", 9_999, 10_001))).isEqualTo(Rejection.HELD);
    second.release();
  }

  /**
   * Measures the two in turn and equally often, so that neither the compiler's warm-up nor a busy
   * machine favours one of them, and compares their least times.
   */
  private static void assertTakesLessThan(double times, LongSupplier baseline, LongSupplier work) {
    long baselineNanos = Long.MAX_VALUE;
    long workNanos = Long.MAX_VALUE;
    for (int run = 0; run < 5; run++) {
      baselineNanos = Math.min(baselineNanos, baseline.getAsLong());
      workNanos = Math.min(workNanos, work.getAsLong());
    }
    assertThat((double) workNanos / baselineNanos).isLessThan(times);
  }

  private static long cpuNanos(Runnable work) {
    var threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    work.run();
    return threads.getCurrentThreadCpuTime() - before;
  }

  /** Each of these windows must be hashed, so the edit is measured against reading them once. */
  @Test
  void anEditOfMillionsOfWindowsTakesAboutAsLongAsLoadingThem() {
    byte[] init = planOf(3_000, many(1_000, i -> "'" + Integer.toString(i, 36) + "'"));

    assertTakesLessThan(
        2.5,
        () -> cpuNanos(() -> plan = (BerthPlan) new BerthPlanApp().create(init)),
        () -> Math.min(cpuNanos(() -> moveAll(3_000, -10)), cpuNanos(() -> moveAll(3_000, 10))));
  }

  @Test
  void namesThatCollideUnderAFixedHashAreSpreadOverATable() {
    var colliding = new ArrayList<String>();
    for (int number = 0; colliding.size() < 500; number++) {
      int hash = 6;
      var name = new char[6];
      for (int i = 0; i < name.length; i++) {
        name[i] = (char) ('0' + ((number >> (5 * i)) & 31));
        hash = (hash + name[i]) * 0x9E3779B9;
      }
      if (hash >>> 16 == 0) {
        colliding.add(new String(name));
      }
    }

    // A table compares the names that share the high half. About two pairs do so by chance.
    assertThat(colliding.stream().map(name -> Utf8Text.of(name).hashCode() >>> 16).distinct())
        .hasSizeGreaterThan(450);
  }

  private static byte[] planOf(int calls, String cranes) {
    String call = "'%d':{'id':'%<d','berth':'B','cranes':[%s],'start':%d,'end':%d}";
    String all = many(calls, i -> call.formatted(i, cranes, 10 * i, 10 * i + 1));
    return json("{'berths':['B'],'cranes':[" + cranes + "],'calls':{" + all + "}}");
  }

  /** Holds and applies a part that reverses the order of the calls. */
  private void moveAll(int calls, int step) {
    String window = "'start':%d,'end':%d";
    String ops = many(calls, i -> amend("" + i, window.formatted(step * i, step * i + 1)));
    ((Hold) plan.hold(json("[" + ops + "]"))).apply(++seq);
  }

  @Test
  void anEditGrowsThePlanByNoMoreThanItsBound() {
    byte[] ops = json("[" + many(1_000, i -> book("" + i, "B1", i, i + 1)) + "]");
    long before = plan.memoryBytes();
    long bound = plan.growthBound(ops, before);

    plan.apply(ops, Limits.MAX_INTEGER);

    assertThat(plan.memoryBytes() - before).isBetween((long) ops.length, bound);
    assertThat(plan.growthBound(json("[" + cancel("1") + "," + amend("2", "'end':9") + "]"), 0))
        .isZero();
  }

  @Test
  void heldOutranksAnOperationThatFailsBeforeTheHeldWindowIsReached() {
    edit(book("old", "B1", 0, 10));
    plan.hold(json("[" + book("moving", "B1", 100, 110) + "]"));
    String changed = "{'op':'amend','id':'old','ifVersion':9,'set':{'start':100,'end':105}}";
    String missing = "{'op':'cancel','id':'nowhere'}";

    assertThat(edit(book("old", "B1", 100, 105))).isEqualTo(Rejection.HELD);
    assertThat(edit(changed)).isEqualTo(Rejection.HELD);
    assertThat(edit(missing, book("new", "B1", 100, 105))).isEqualTo(Rejection.HELD);
    assertThat(edit(missing, book("new", "B2", 100, 105))).isEqualTo("missing");
    assertThat(plan.rejectionInFormat7(json("[" + changed + "]"), OptionalLong.of(2)))
        .map(Rejection::reason)
        .contains("changed");
  }

  @Test
  void aPlanThatRenewedVersionsOverfillIsRestoredAndKeepsItsHolds() {
    String note = "x".repeat(4_096);
    int calls = 0;
    while (!note.isEmpty()) {
      String id = "c" + calls;
      if (edit(book(id, "B1", calls, calls + 1), amend(id, "'note':'" + note + "'"))
          .equals(APPLIED)) {
        calls++;
      } else {
        note = note.substring(0, note.length() / 2);
      }
    }
    edit(cancel("c1"));
    byte[] part = json("[{'op':'amend','id':'c0','ifVersion':1,'set':{'vessel':'Aurora'}}]");
    ((Hold) plan.hold(part)).release();
    long era = 1L << 40;

    plan.renewVersionsAfter(0, era);
    plan = (BerthPlan) app.restore(plan.toJson());
    ((Hold) plan.holdAgain(part)).apply(era + 1);
    seq = era + 1;

    assertThat(plan.toJson().length).isGreaterThan(Limits.MAX_PLAN_BYTES);
    assertThat(plan.calls().inOrderOfId()).allMatch(call -> call.version() >= era);
    assertThat(edit(book("more", "B2", 0, 1))).isEqualTo("full");
    assertThat(edit(cancel("c2"))).isEqualTo(APPLIED);
  }

  private String edit(String... ops) {
    var rejection = plan.apply(json("[" + String.join(",", ops) + "]"), seq + 1);
    seq += rejection.isEmpty() ? 1 : 0;
    return rejection.map(Rejection::reason).orElse(APPLIED);
  }

  private BerthPlan create(String init) {
    return (BerthPlan) app.create(json(init));
  }

  private static String book(String id, String berth, long start, long end) {
    return "{'op':'book','call':{'id':'%s','berth':'%s','start':%d,'end':%d}}"
        .formatted(id, berth, start, end);
  }

  private static String amend(String id, String fields) {
    return "{'op':'amend','id':'" + id + "','set':{" + fields + "}}";
  }

  private static String cancel(String id) {
    return "{'op':'cancel','id':'" + id + "'}";
  }

  private static String many(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(","));
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
