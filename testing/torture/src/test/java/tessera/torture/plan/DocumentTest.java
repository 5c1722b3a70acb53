package tessera.torture.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

class DocumentTest {
  private final Document document = new Document(json("{'q':[1,2,3],'o':{'a':1}}"));

  @Test
  void operationsRunInOrderAndLeaveTheOriginalAlone() {
    long before = document.digest();
    var outcome =
        document.apply(
            json(
                """
                [{'op':'move','from':'/q/2','path':'/q/0'}, {'op':'copy','from':'/o','path':'/q/-'},
                 {'op':'replace','path':'/o/a','value':2}, {'op':'remove','path':'/q/1'},
                 {'op':'add','path':'/a~1b','value':null}, {'op':'test','path':'/o/a','value':2.0}]
                """),
            1);

    assertThat(outcome.objections()).isEmpty();
    assertThat(outcome.state().digest())
        .isEqualTo(new Document(json("{'a/b':null,'o':{'a':2},'q':[3,2,{'a':1}]}")).digest())
        .isNotEqualTo(before);
    assertThat(document.digest()).isEqualTo(before);
  }

  @Test
  void aPlaceThatIsNotThereIsMissingInATestToo() {
    assertThat(objections("[{'op':'test','path':'/x','value':1}]")).containsExactly("missing");
    assertThat(objections("[{'op':'add','path':'/q/4','value':1}]")).containsExactly("missing");
    assertThat(objections("[{'op':'test','path':'/o/a','value':'1'}]"))
        .containsExactly("test_failed");
  }

  private Set<String> objections(String ops) {
    return document.apply(json(ops), 1).objections();
  }

  private static JsonNode json(String withSingleQuotes) {
    return Json.parse(withSingleQuotes.replace('\'', '"'));
  }
}
