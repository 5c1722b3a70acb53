package tessera.board.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.EditId;

final class ClientNameTest {
  private static final EditId EDIT = new EditId("ann", "tab:1", 7);

  @Test
  void theStoredTextIsThatOfTheReleasedFormats() {
    assertThat(ClientName.of(EDIT).text()).isEqualTo("3:anntab:1");
    assertThat(ClientName.ofParts(EDIT).text()).isEqualTo("4:\0anntab:1");
  }

  @Test
  void aStoredNameFindsItsEdits() {
    assertThat(ClientName.parse("3:anntab:1")).isEqualTo(ClientName.of(EDIT));
    assertThat(ClientName.parse("4:\0anntab:1")).isEqualTo(ClientName.ofParts(EDIT));
  }

  @Test
  void anyOtherTextIsKeptAndIsNotThatClient() {
    for (String text :
        List.of("", ":", "x", "03:anntab:1", "+3:anntab:1", "2:anntab:1", "-1:a", "99:ann")) {
      assertThat(ClientName.parse(text).text()).isEqualTo(text);
      assertThat(ClientName.parse(text)).isNotIn(ClientName.of(EDIT), ClientName.ofParts(EDIT));
    }
  }
}
