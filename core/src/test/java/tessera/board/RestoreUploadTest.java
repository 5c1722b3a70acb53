package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BackupRequest;
import tessera.api.DedupWatermarks;
import tessera.api.RestoreImage;
import tessera.app.StateHash;
import tessera.board.machine.BoardMessage;
import tessera.group.api.Application;

class RestoreUploadTest {
  @ParameterizedTest
  @CsvSource({"0, true", "8, true", "7, false"})
  void aLoggedRestoreOpensWithThePresentHashOrThatOfDiskFormat7(long high, boolean opens) {
    var judged = new DedupWatermarks(0, List.of(), List.of());
    var image = new RestoreImage(1, new StateHash(high, 5), "5".getBytes(UTF_8), judged);
    var north = new ScriptedReplica();
    north.installView();

    for (BoardMessage message :
        List.of(
            new BoardMessage.Create("north", "ballast", RestoreUpload.initFor(1).getBytes(UTF_8)),
            new BoardMessage.Imported(new BackupRequest.Load("north", 1, 0, image.toBytes())),
            new BoardMessage.Imported(new BackupRequest.Open("north", 1)))) {
      north.deliver(message.toBytes(), Application.NO_TICKET);
    }

    assertThat(north.board.isCreated()).isEqualTo(opens);
  }
}
