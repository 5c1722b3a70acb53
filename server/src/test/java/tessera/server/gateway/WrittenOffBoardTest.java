package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.board.machine.BoardRefusals;
import tessera.discovery.BoardResolver;

final class WrittenOffBoardTest {
  @AutoClose private final FakeServer server = new FakeServer();

  @Test
  void aBoardThatMayReturnIsRefusedAndNotDenied() throws Exception {
    server.answerWith(BoardRefusals.writtenOff("north"));
    assertThat(server.admin().get("/v1/boards/north").code()).isEqualTo(503);

    server.answerWith(BoardResolver.noSuchBoard("north"));
    assertThat(server.admin().get("/v1/boards/north").code()).isEqualTo(404);
  }
}
