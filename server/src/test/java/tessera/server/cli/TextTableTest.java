package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TextTableTest {
  @Test
  void aUsersTextNeitherForgesARowNorSteersTheTerminal() {
    var table = new TextTable("BOARD", "AFFINITY");
    var board = RemoteOptions.object().put("id", "new").put("affinity", "é\nfake\u001b[8m\u2028");

    table.addFields(board, "id", "affinity");

    assertThat(table).hasToString("BOARD  AFFINITY\nnew    é?fake?[8m?\n");
  }
}
