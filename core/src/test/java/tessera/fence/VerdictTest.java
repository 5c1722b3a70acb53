package tessera.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Standing;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.ServerId;

class VerdictTest {
  private static final ClusterId FIRST = ClusterId.of(1);
  private static final ClusterId CHILD = FIRST.descendant(1, 2);
  private static final Map<String, ClusterId> FAMILY =
      Map.of(
          "first",
          FIRST,
          "child",
          CHILD,
          "sibling",
          FIRST.descendant(1, 3),
          "grandchild",
          CHILD.descendant(2, 4));

  @ParameterizedTest
  @CsvSource({
    "child,   true,  first,      true,  SERVE",
    "child,   true,  first,      false, SERVE",
    "child,   false, first,      false, SERVE",
    "child,   false, first,      true,  FENCE",
    "first,   true,  child,      true,  FENCE",
    "first,   true,  child,      false, SERVE",
    "first,   false, child,      false, FENCE",
    "first,   false, child,      true,  FENCE_AND_ASK_TO_JOIN",
    "first,   false, grandchild, true,  FENCE_AND_ASK_TO_JOIN",
    "child,   true,  sibling,    true,  FENCE",
    "child,   true,  sibling,    false, SERVE",
    "child,   false, sibling,    false, FENCE",
    "child,   false, sibling,    true,  FENCE",
    "sibling, false, grandchild, true,  FENCE"
  })
  void aWorkingDirectoryOutranksOneThatIsNotAndOtherwiseADescendantItsAncestor(
      String own, boolean works, String other, boolean otherWorks, Verdict expected) {
    assertThat(verdict(own, works, other, otherWorks)).isEqualTo(expected);
  }

  @Test
  void noSideServesBesideOneThatHasEditsOfItsOwn() {
    for (ClusterId one : FAMILY.values()) {
      for (ClusterId other : FAMILY.values()) {
        for (int working = 0; working < 4; working++) {
          var standing =
              new Standing(new ServerId("s"), new Address("h", 1), other, working > 1, true);

          assertThat(Verdict.of(one, working % 2 == 1, standing)).isNotEqualTo(Verdict.SERVE);
        }
      }
    }
  }

  @Test
  void noTwoDirectoriesBothServe() {
    for (String one : FAMILY.keySet()) {
      for (String other : FAMILY.keySet()) {
        for (int working = 0; working < 4 && !one.equals(other); working++) {
          boolean oneWorks = working % 2 == 1;
          boolean otherWorks = working / 2 == 1;

          assertThat(
                  List.of(
                      verdict(one, oneWorks, other, otherWorks),
                      verdict(other, otherWorks, one, oneWorks)))
              .as("%s and %s", one, other)
              .anyMatch(Verdict::fences);
        }
      }
    }
  }

  private static Verdict verdict(String own, boolean works, String other, boolean otherWorks) {
    var standing = new Standing(new ServerId("s"), new Address("h", 1), named(other), otherWorks);
    return Verdict.of(named(own), works, standing);
  }

  private static ClusterId named(String name) {
    return FAMILY.getOrDefault(name, ClusterId.NONE);
  }
}
