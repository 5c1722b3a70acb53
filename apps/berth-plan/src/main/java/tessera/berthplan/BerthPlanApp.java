package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;
import tessera.app.Change;
import tessera.app.HashingApp;
import tessera.app.MergingApp;
import tessera.app.PrefetchingApp;
import tessera.app.Rejection;
import tessera.app.SearchingApp;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.app.TabularApp;

/** The app named {@code berth-plan}. */
public final class BerthPlanApp
    implements HashingApp, PrefetchingApp, MergingApp, SearchingApp, TabularApp {
  @Override
  public String name() {
    return "berth-plan";
  }

  /** {@code init} has the form of a state, and may leave out any part. Its calls get version 0. */
  @Override
  public State create(byte[] initJson) {
    boolean isAbsent = initJson.length == 0 || Arrays.equals(initJson, "null".getBytes(UTF_8));
    var plan = new BerthPlan();
    return isAbsent ? plan : fill(plan, Parser.plan(initJson, "init", false));
  }

  @Override
  public State restore(byte[] stateJson) {
    var plan = new BerthPlan();
    return plan.allowingOverflow(() -> fill(plan, Parser.plan(stateJson, "state", true)));
  }

  @Override
  public StateHash hashOf(byte[] stateJson) {
    Parser.Contents contents = Parser.plan(stateJson, "state", true);
    Op.Equip quay = contents.equipment();
    Utf8Text timeZone = requireNonNullElse(quay.timeZone(), Utf8Text.EMPTY);
    StateHash sum = PartHash.ofQuay(quay.addBerths(), quay.addCranes(), timeZone);
    sum = sum.plus(PartHash.ofReused(EquipmentKind.BERTH, contents.reusedBerths()));
    sum = sum.plus(PartHash.ofReused(EquipmentKind.CRANE, contents.reusedCranes()));
    for (Call call : contents.calls()) {
      sum = sum.plus(PartHash.ofCall(PackedCall.of(call), 0, call.start(), call.end()));
    }
    return sum;
  }

  @Override
  public void validate(byte[] opsJson) {
    if (!SingleCallEdit.ofThisThread().op().readAgain(opsJson)) {
      Parser.recent().get(opsJson);
    }
  }

  @Override
  public long latestVersionNamedIn(byte[] opsJson) {
    SingleOp single = SingleCallEdit.ofThisThread().op();
    if (single.readAgain(opsJson)) {
      return Math.max(0, single.ifVersionOr(0));
    }
    long latest = 0;
    for (Op op : Parser.recent().get(opsJson)) {
      latest = Math.max(latest, op.ifVersion().orElse(0));
    }
    return latest;
  }

  @Override
  public int prefetch(@Nullable State[] states, byte[][] messages) {
    return Prefetch.ofCalls(states, messages);
  }

  @Override
  public List<byte[]> diff(byte[] fromJson, byte[] toJson, int maxStepBytes) {
    return overwrite(fromJson, toJson, maxStepBytes).steps();
  }

  @Override
  public byte[] blankEdit() {
    return "[{\"op\":\"equip\"}]".getBytes(UTF_8);
  }

  @Override
  public Change overwrite(byte[] presentJson, byte[] toJson, int maxStepBytes) {
    Parser.Contents to = Parser.plan(toJson, "state", false);
    var unused = fill(new BerthPlan(), to);
    Parser.Contents present = Parser.plan(presentJson, "state", true);
    long bytes = (long) presentJson.length + toJson.length;
    return new PlanChange(present, to, PlanChange.Choices.NONE, maxStepBytes, bytes);
  }

  @Override
  public Change merge(byte[] fromJson, byte[] toJson, byte[] presentJson, int maxStepBytes) {
    Parser.Contents present = Parser.plan(presentJson, "state", true);
    var merge =
        new PlanMerge(
            Parser.plan(fromJson, "state", true), Parser.plan(toJson, "state", true), present);
    long bytes = (long) presentJson.length + toJson.length;
    return new PlanChange(present, merge.result(), merge.choices(), maxStepBytes, bytes);
  }

  @Override
  public String toCsv(byte[] stateJson) {
    return CsvExport.of(Parser.plan(stateJson, "state", true));
  }

  @Override
  public byte[] withCsv(byte[] stateJson, String csv) {
    return CsvImport.into(Parser.plan(stateJson, "state", true), csv).toJson();
  }

  @Override
  public Predicate<byte[]> touches(String item) {
    Utf8Text id = Utf8Text.of(item);
    return opsJson ->
        Parser.ops(opsJson).stream()
            .anyMatch(op -> op instanceof Op.OnCall on && on.id().equals(id));
  }

  @Override
  public List<Match> find(State state, Search search, int limit) {
    return new CallSearch(search).in(((BerthPlan) state).calls(), limit);
  }

  @Override
  public boolean mayAddMatch(byte[] opsJson, Search search) {
    return Parser.ops(opsJson).stream().anyMatch(new CallSearch(search)::mayBeWrittenBy);
  }

  static State fill(BerthPlan plan, Parser.Contents contents) {
    // Once the equipment is in the plan, the calls need no provisional numbers for it.
    commit(plan, draft -> draft.equip(contents.equipment()));
    commit(plan, draft -> draft.evaluate(contents.calls()));
    markReused(plan.berths(), contents.reusedBerths());
    markReused(plan.cranes(), contents.reusedCranes());
    plan.onQuayChanged();
    return plan;
  }

  private static void markReused(Equipment equipment, List<Utf8Text> names) {
    for (Utf8Text name : names) {
      if (!equipment.has(name) || equipment.isReused(name)) {
        throw new BadInputException(
            "the reused name '"
                + name
                + "' must be a "
                + equipment.kind()
                + "'s, and be given once");
      }
      equipment.markReused(name);
    }
  }

  private static void commit(BerthPlan plan, Function<Draft, Optional<Rejection>> changes) {
    var draft = new Draft(plan);
    Rejection rejection = changes.apply(draft).orElse(null);
    if (rejection != null) {
      throw new BadInputException(
          "not a lawful plan (" + rejection.reason() + "): " + rejection.message());
    }
    draft.commit();
  }
}
