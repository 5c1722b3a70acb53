package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.RandomDistribution;
import net.jqwik.api.Tuple;
import net.jqwik.api.statistics.Statistics;
import tessera.app.Hold;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BerthPlanPropertiesTest {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final String INIT =
      """
      {"berths": ["A", "B", "C"], "cranes": ["A", "B", "C"], "calls": {
        "c1": {"id": "c1", "berth": "A", "cranes": ["A"], "start": 0, "end": 4},
        "c2": {"id": "c2", "berth": "A", "cranes": ["B", "A"], "start": 4, "end": 7},
        "c3": {"id": "c3", "berth": "B", "start": 1, "end": 9}}}
      """;

  private final BerthPlanApp app = new BerthPlanApp();

  @Property(tries = 300, edgeCases = EdgeCasesMode.NONE)
  void aPlanBehavesAsTheNaiveOneAndAsItsOwnSnapshot(
      @ForAll("edits") List<List<Map<String, Object>>> edits) {
    var plan = (BerthPlan) app.create(INIT.getBytes(UTF_8));
    var model = new NaivePlan(JSON.readTree(plan.toJson()));
    Map<StateHash, JsonNode> statesByHash = new HashMap<>();
    int seq = 0;

    for (var edit : edits) {
      byte[] ops = JSON.writeValueAsBytes(edit);
      app.validate(ops);
      State restored = app.restore(plan.toJson());
      assertThat(restored.hash()).isEqualTo(plan.hash());
      assertThat(plan.matchesItsHash()).isTrue();
      assertThat(app.hashOf(plan.toJson())).isEqualTo(plan.hash());

      Optional<Rejection> rejection = plan.apply(ops, seq + 1);

      Optional<String> reason = model.apply(JSON.readTree(ops), seq + 1);
      assertThat(rejection.map(Rejection::reason)).isEqualTo(reason);
      assertThat(JSON.readTree(plan.toJson()).equals(model.state())).isTrue();
      assertThat(restored.apply(ops, seq + 1)).isEqualTo(rejection);
      assertThat(restored.toJson()).isEqualTo(plan.toJson());
      assertThat(plan.jsonBytes() - plan.toJson().length).isBetween(0, 3);
      JsonNode sameHash = statesByHash.computeIfAbsent(plan.hash(), unused -> model.state());
      assertThat(sameHash.equals(model.state())).isTrue();
      seq += reason.isEmpty() ? 1 : 0;
      Statistics.collect(reason.orElse("applied"));
    }

    Statistics.coverage(
        coverage ->
            List.of(
                    "applied",
                    "exists",
                    "missing",
                    "changed",
                    "bad_window",
                    "unequipped",
                    "overlap")
                .forEach(outcome -> coverage.check(outcome).count(count -> count >= 20)));
  }

  /**
   * Parts are held, applied and released in any order, among other edits. The naive plan knows
   * nothing of holds, and must accept each part at the moment when it is applied.
   */
  @Property(tries = 1_000, edgeCases = EdgeCasesMode.NONE)
  void aHeldPartAlwaysApplies(
      @ForAll("edits") List<List<Map<String, Object>>> edits, @ForAll long seed) {
    var random = new Random(seed);
    State plan = app.create(INIT.getBytes(UTF_8));
    var model = new NaivePlan(JSON.readTree(plan.toJson()));
    var parts = new ArrayList<byte[]>();
    var holds = new ArrayList<Hold>();
    int seq = 0;
    for (var edit : edits) {
      byte[] ops = JSON.writeValueAsBytes(edit);
      if (random.nextBoolean()) {
        if (plan.hold(ops) instanceof Hold hold) {
          parts.add(ops);
          holds.add(hold);
        }
      } else {
        Optional<String> reason = plan.apply(ops, seq + 1).map(Rejection::reason);
        if (reason.equals(Optional.of(Rejection.HELD))) {
          assertThat(holds).isNotEmpty();
          Statistics.collect("held");
        } else {
          assertThat(model.apply(JSON.readTree(ops), seq + 1)).isEqualTo(reason);
        }
        seq += reason.isEmpty() ? 1 : 0;
      }
      if (random.nextInt(10) == 0) {
        plan = app.restore(plan.toJson());
        for (int i = 0; i < parts.size(); i++) {
          holds.set(i, (Hold) plan.hold(parts.get(i)));
        }
      }
      if (!holds.isEmpty() && random.nextInt(12) == 0) {
        int which = random.nextInt(holds.size());
        Statistics.collect(holds.size() > 1 ? "ended among others" : "ended alone");
        byte[] part = parts.remove(which);
        if (random.nextInt(3) == 0) {
          holds.remove(which).release();
        } else {
          holds.remove(which).apply(++seq);
          assertThat(model.apply(JSON.readTree(part), seq)).isEmpty();
        }
      }
      assertThat(JSON.readTree(plan.toJson()).equals(model.state())).isTrue();
    }
    Statistics.coverage(
        coverage ->
            List.of("held", "ended among others")
                .forEach(label -> coverage.check(label).count(count -> count >= 100)));
  }

  /** The fast path gives up on a byte order mark, so the second plan does all by drafts. */
  @Property(tries = 1_000, edgeCases = EdgeCasesMode.NONE)
  void theFastPathDoesWhatADraftDoes(
      @ForAll("edits") List<List<Map<String, Object>>> edits, @ForAll long seed) {
    assertThat(play(edits, seed, "")).isEqualTo(play(edits, seed, "\ufeff"));
  }

  private List<Object> play(List<List<Map<String, Object>>> edits, long seed, String prefix) {
    var random = new Random(seed);
    State plan = app.create(INIT.getBytes(UTF_8));
    var holds = new ArrayList<Hold>();
    var seen = new ArrayList<Object>();
    int seq = 0;
    for (var edit : edits) {
      var sent = random.nextInt(4) == 0 ? edit : edit.subList(0, 1);
      byte[] ops = (prefix + JSON.writeValueAsString(sent)).getBytes(UTF_8);
      Object outcome = random.nextBoolean() ? plan.hold(ops) : plan.apply(ops, ++seq);
      seen.add(outcome instanceof Hold hold ? holds.add(hold) : outcome);
      if (!holds.isEmpty() && random.nextInt(8) == 0) {
        holds.remove(random.nextInt(holds.size())).apply(++seq);
      }
      seen.add(plan.hash() + new String(plan.toJson(), UTF_8));
    }
    return seen;
  }

  @Example
  void aHoldKeepsRoomForWhatItWillAdd() {
    String berths =
        IntStream.range(1, Limits.MAX_EQUIPMENT)
            .mapToObj(i -> "\"B" + i + "\"")
            .collect(Collectors.joining(","));
    State plan = app.create(("{\"berths\": [" + berths + "]}").getBytes(UTF_8));
    byte[] other = "[{\"op\": \"equip\", \"addBerths\": [\"other\"]}]".getBytes(UTF_8);

    var hold = (Hold) plan.hold("[{\"op\": \"equip\", \"addBerths\": [\"last\"]}]".getBytes(UTF_8));

    assertThat(plan.apply(other, 1).map(Rejection::reason)).contains(Rejection.HELD);
    hold.apply(1);
    assertThat(plan.apply(other, 2).map(Rejection::reason)).contains("full");
  }

  /** Few names and short times, so that edits collide often. */
  @Provide
  Arbitrary<List<List<Map<String, Object>>>> edits() {
    Arbitrary<String> id = Arbitraries.of("c1", "c2", "c3", "c4", "ø/\"5", "🚢");
    Arbitrary<String> name = Arbitraries.of("A", "B", "C", "A", "B", "C", "D\n");
    Arbitrary<String> text = Arbitraries.of("", "Aurora", "\\\t\u0001\u007f/é€🚢");
    Arbitrary<List<String>> names = name.list().uniqueElements().ofMaxSize(2);
    Arbitrary<List<String>> fewNames = name.list().ofMaxSize(1);
    Arbitrary<Integer> start = Arbitraries.of(-2, -1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
    Arbitrary<Integer> length = Arbitraries.of(0, 1, 1, 2, 2, 3, 3, 4, 8);
    Arbitrary<Integer> version = Arbitraries.of(0, 1, 2, 3);

    var fields = merged(maybe("imo", text), maybe("é\"", text), maybe("Agent", text));
    var extras =
        merged(
            maybe("vessel", text),
            maybe("note", text),
            maybe("cranes", names),
            maybe("fields", fields));
    Arbitrary<Map<String, Object>> window =
        Combinators.combine(start, length).as((s, l) -> Map.of("start", s, "end", s + l));
    var call = merged(field("id", id), field("berth", name), window, extras);
    var set = merged(maybe("berth", name), sometimes(window), extras);
    var target = merged(field("id", id), maybe("ifVersion", version));
    var equipment =
        merged(
            maybe("addBerths", fewNames),
            maybe("removeBerths", fewNames),
            maybe("addCranes", fewNames),
            maybe("removeCranes", fewNames),
            maybe("timeZone", Arbitraries.of("", "UTC", "Europe/Amsterdam")));
    Arbitrary<Map<String, Object>> op =
        Arbitraries.frequencyOf(
            Tuple.of(4, merged(op("book"), field("call", call))),
            Tuple.of(5, merged(op("amend"), target, field("set", set))),
            Tuple.of(1, merged(op("cancel"), target)),
            Tuple.of(2, merged(op("equip"), equipment)));
    var edit = Arbitraries.of(1, 1, 2, 2, 3).flatMap(size -> op.list().ofSize(size));
    return edit.list().ofMaxSize(120).withSizeDistribution(RandomDistribution.uniform());
  }

  private static Arbitrary<Map<String, Object>> op(String name) {
    return field("op", Arbitraries.just(name));
  }

  private static Arbitrary<Map<String, Object>> field(String name, Arbitrary<?> values) {
    return values.map(value -> Map.of(name, value));
  }

  private static Arbitrary<Map<String, Object>> maybe(String name, Arbitrary<?> values) {
    return sometimes(field(name, values));
  }

  private static Arbitrary<Map<String, Object>> sometimes(Arbitrary<Map<String, Object>> fields) {
    return Arbitraries.frequencyOf(
        Tuple.of(2, Arbitraries.just(Map.<String, Object>of())), Tuple.of(1, fields));
  }

  @SafeVarargs
  private static Arbitrary<Map<String, Object>> merged(Arbitrary<Map<String, Object>>... parts) {
    return Combinators.combine(List.of(parts))
        .as(
            maps -> {
              Map<String, Object> all = new HashMap<>();
              maps.forEach(all::putAll);
              return all;
            });
  }
}
