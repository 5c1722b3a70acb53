package tessera.torture.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** Tests the model against the statements of the contract. */
class PlanTest {
  private static final Plan QUAY =
      Plan.parse(
          json(
              """
              {'berths':['B1','B2'],'cranes':['C1'],'calls':{
               'a':{'id':'a','berth':'B1','cranes':['C1'],'start':10,'end':20,'version':1},
               'b':{'id':'b','berth':'B2','start':10,'end':20,'version':2}}}
              """));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          []           | {'op':'book','call':{'id':'c','berth':'B1','start':20,'end':30}}
          [overlap]    | {'op':'book','call':{'id':'c','berth':'B1','start':19,'end':30}}
          [overlap]    | {'op':'amend','id':'b','set':{'cranes':['C1']}}
          [exists]     | {'op':'book','call':{'id':'a','berth':'B1','start':30,'end':40}}
          [missing]    | {'op':'cancel','id':'c'}
          [changed]    | {'op':'cancel','id':'a','ifVersion':2}
          [bad_window] | {'op':'amend','id':'a','set':{'end':10}}
          [unequipped] | {'op':'equip','removeCranes':['C1']}
          [exists]     | {'op':'equip','addBerths':['B2']}
          [missing]    | {'op':'equip','removeBerths':['B3']}
          []           | {'op':'amend','id':'a','set':{'berth':'B2'}},{'op':'amend','id':'b','set':{'berth':'B1'}}
          []           | {'op':'amend','id':'a','set':{'note':'x'}},{'op':'cancel','id':'a','ifVersion':1}
          """)
  void objectsAsTheContractSays(String objections, String ops) {
    assertThat(QUAY.apply(json("[" + ops + "]"), 3).objections()).hasToString(objections);
  }

  @Test
  void anAmendmentKeepsOtherFieldsAndTakesTheEditsSeq() {
    var plan = QUAY.apply(json("[{'op':'amend','id':'a','set':{'note':'late'}}]"), 3).plan();

    assertThat(plan.calls())
        .containsEntry("a", new Call("a", "", "B1", List.of("C1"), 10, 20, "late", 3));
    assertThat(plan.digest())
        .isNotEqualTo(QUAY.digest())
        .isEqualTo(Plan.parse(plan.toJson()).digest());
  }

  @Test
  void operationsCompareByMeaning() {
    assertThat(Ops.digest(json("[{'op':'book','call':{'id':'a','note':''}}]")))
        .isEqualTo(Ops.digest(json("[{'call':{'id':'a'},'op':'book'}]")));
    assertThat(Ops.digest(json("[{'op':'amend','set':{'note':''}}]")))
        .isNotEqualTo(Ops.digest(json("[{'op':'amend','set':{}}]")));
  }

  private static JsonNode json(String withSingleQuotes) {
    return Json.parse(withSingleQuotes.replace('\'', '"'));
  }
}
